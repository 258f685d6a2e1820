# Review of ac1a6597..1d960b26

All findings come from reading. Nothing was built or run, so none has a failing test yet. Lines are those of 1d960b26, and paths are below `crates/`. The worst is first.

## Findings

### 1. A failed append stays in a section if the tail block is unreadable (store)

`store/src/append_file.rs:167-173, 213-218`. Sections had an aligned `len`, so `skip_unreadable_tail` never applied to them. With packed commits it does.

1. Batch A is acknowledged, and ends inside block k.
2. The device fails reads and writes for a moment. The sync of batch B fails, and only part of B is on the disk.
3. `truncate` cannot read block k, and moves `len` past `failed_end`. That change stays even if `set_len` fails. So every later `set_len(len)` keeps B.
4. The device returns. `trim` succeeds, and batch C follows B.
5. A start replays or rebuilds that range. It verifies only the last batch (`store/src/store/recovery.rs:3`), so it indexes B's torn records as held.

Unless a retry has stored those shards again, the validator states `Held` for shards that were never durable, until a read or the scrub finds the damage. The commit fixed the same fault for expiry.

If the failed write has destroyed block k, the same path also loses A. Its tail copy is then the only one. The running process does not read through it, and the second later packed append overwrites it.

**Fix.** If the tail block is unreadable and `tail_copy` is present, write the whole block from `TailCopy::tail` and zeros, which needs no read. Then sync and truncate at the old `len`. While that fails, fail the append and leave `len` unchanged. Test it with an unreadable block k, a failed sync, two appends and a restart.

### 2. A forged proof can skip the check of `verify --online` (clients)

`client/src/ledger/proof.rs:67`, `cli/src/commands/verify.rs:132-138`. The forger chooses `anchor_slot`, which has only an upper bound (`ledger/src/history/finality.rs:115`).

1. The network is older than two retention periods, so `history_start` is above zero.
2. 683 keys that retired yesterday sign a head with a `Certified` event of any package hash, a recent height and anchor slot 0.
3. `confirm_finality` returns `None` without reading an event.
4. `verify --online` exits with 0 and prints `is_valid: true`. Only `is_event_confirmed` is false.

`docs/ledger.md` says that `--online` refutes such a proof for two retention periods, and `docs/cli.md` that it fails unless the validators prove the event. The test uses a network whose `history_start` is zero.

**Fix.** With `--online`, report `None` as unknown with a non-zero exit code, unless a quorum of the proof's signers is in the present roster. A lower bound from the proof's own header is not enough, because the forger chooses that too. Say in the documents that a consumer of a proof must compare the anchor slot with the package's.

### 3. A repeated `network recover` ignores locks that arose after the first run (clients)

`client/src/authority/recovery.rs:116-126`. Saved blocks are committed before `select_lock` runs on the fetched head.

1. At head H, a run finds no lock, saves authority block H+1, and ends before any validator accepts it.
2. The missing voters return briefly. A quorum locks another block H+1, which becomes final at some of them. Those fail again.
3. A second run fetches H, and the answering voters report that lock. It sends the saved block all the same, and prints a `tolerated_fault_count`.
4. `confirm_halt` passes, because those voters are at H. A final block is undone, although all answering voters were correct and none of the others still votes.

**Fix.** Before each saved block, call `select_lock` on `state`. If it returns a block with another hash, fail with an error that names both.

### 4. `follow` treats an unanswered poll of heads as "not expired" (clients)

`client/src/follow/polls.rs:301`. `.await?.0` discards the `TooFewAnswers` that `poll_all_heads` returns beside the head.

1. A follower is suspended during a poll, and its listings arrive after the validators have deleted the slot.
2. Its link fails during `poll_all_heads`, which returns the old head.
3. `check_expiry` passes, and line 228 moves `scanned_end` past the slot.
4. If no event shows the package later, it is skipped without `ExpiredCursor`. That is the case of `slot_that_expires_before_its_listings_arrive_is_an_error`.

**Fix.** Call `check_expiry` with the head, and then return the inner error, as `find_first_retained_anchor` does.

### 5. A clock comparison without any answer counts for the client's whole life (clients)

`client/src/network_time.rs:51`, `client/src/ledger/head.rs`, `fetch_present_epoch`. `clock_sync` is set even if `claims` is empty because nobody answered.

1. A client with a clock that is set back makes its first ledger read before its link is up.
2. No later ledger read compares the clock before it selects the roster, so a retired roster counts as present.
3. A head with 683 of those keys is trusted, although correct validators would now tell the time.

**Fix.** Set the cell only if readings arrived and either none was ahead or the clock has moved. Use `get_or_try_init`.

### 6. A rollback does not read tail copies, and the storage page describes the old format (store)

`store/src/restored_file.rs:3`. Restored blocks are never written back, and the format version is unchanged.

1. A power loss destroys the shared block. Or the copy of an append reaches the disk and its data does not, and the next start indexes its records through the copy.
2. The validator serves and assures those records.
3. It returns to 7ca1b54f, which skips the copies, and lacks the records. If the block reads as zeros, that release can also truncate it. `decode_copy` then ignores the copy after the next upgrade.

The loss is at most one block's records for each power loss. **Fix.** Write back a readable restored block in `finish_section`. The copy still protects it. Or state the limit for rollbacks.

`docs/storage.md` still says that each batch starts a new block, that an append is one write, and that a commit is padded by 2 KiB. Its format table has no copies in sections. `append_file.rs:29` cites `journal/entry-size.md`, which does not exist at this commit.

### 7. Three checks of the random simulation allow more than their descriptions

| Where | Sequence | Fix |
|---|---|---|
| `simulation/src/observer.rs:365`, `random/follower.rs`, `may_be_omitted` | Any one changed CE 219 message, also from `CorruptReplies`, sets one flag. It exempts every forged report of the run, even one that is certified later. The five seeds of that fault would pass in such a run. | Record the packages whose answer was changed to "repeats", and exempt only those. |
| `simulation/src/observer.rs:153`, `random/faults.rs:350` | The last call of `record_outage` directly follows the last restarts. If the clocks are behind and those validators do not sign yet, `outage_start` stays set. P1's allowance then grows with the time through `check_recovery` and all later checks. | Call it again once `check_recovery` has a signing quorum. |
| `simulation/src/random/faulty_guarantors.rs:145` | The inherited reports and the others may each reach 1.5 quotas. A successor of this episode may so store 3, where the earlier bound was 2.5. The journal calls the check stricter. It is so only for other hosts. | Also bound the sum by 2.5 quotas. |

### 8. A key at another index still confirms its earlier shard of a certified report (ledger)

`node/src/ledger/assurance.rs:64, 87`. `summary.has_shard` accepts any shard index, and a certified report is granted before `find_entry_at` applies `has_own_shard`. So a key that returns at another index confirms a shard that is not of its index, and a client counts one holder too many. The report is certified, so no verdict is wrong. **Fix.** Compare the summary's shard index with the expected one in `confirm_shards`.

## Read without a finding

- **IFMA.** The limb bounds of products, sums and `canonicalize`; decompression of non-canonical `y` and of `x = 0` with either sign; the addition and doubling formulas; the signed digits and their bias; the cofactor; the key cache; both uses of `unsafe`. By reading, it accepts what ZIP 215 accepts. The curve constants were not recomputed. On a CPU without IFMA the tests pass without running that code, and do not say so.
- **Proposals and checkpoints.** The runs' wrapping arithmetic, the limits of deferred cores, and a deferred append on a full disk.
- **Store.** A torn write of either copy or of the shared block, a second power loss during recovery, padded and direct appends after packed ones, sections of 7ca1b54f, and that release's scan over the copies.
- **Ledger.** `has_term_since`, `is_head_trusted`, `ask_index`, `confirm_halt` and the changes of invariant 8.
- **Record search.** No sequence was found beyond the documented limits.
- **Changed tests.** The three dial-count tests add exactly the three dials of the clock comparison. They use a client that has already made it, so no test bounds the dials of a new follower. The rollup test's removed case, a later block without its ancestors, is replaced by one in which the first slot has expired.

## Not read

The EVM contract and `crates/evm`, the ledger's new hashes (69713a47), the direct path and calls, `ChainSubmitter`, the transposed publish, the testbed, the example rollup's source, the fetch after a collision of short IDs, and most new simulation tests.
