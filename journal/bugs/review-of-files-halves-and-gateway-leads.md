# Review of 44e437f1..dadbd192, and of the gateway

All findings come from reading. Nothing was built or run, so none has a failing test yet. Lines are those of dadbd192, and paths are below `crates/` unless they start with `docs/`, `checks/` or `journal/`. The worst is first. No loss of stored shards, false receipt or false final rejection was found.

## Outcomes

| Finding | Outcome |
|---|---|
| 1 | Confirmed by reading, and fixed for a batcher's gateway that has `--strict-from`: its put gets 503 if the event is more than 30 s ahead of the system clock. The check is not unconditional, because the network's offset is permanent and harmless without the strict rules, and a gateway cannot tell it from its own slow clock, with which puts must work. `/ready` is unchanged. Test: `put_fails_if_the_strict_rules_would_reject_its_commitment`. |
| 2 | Confirmed, and fixed in the buffer: a forwarder's stream ends at a quarter of the runs, which leaves enough to fill all its gaps. The builder's own parts then cannot fail because of it, so their errors are not converted. The end of a chain had the same fault and shares the fix. Test, for a split upload: `co_guarantor_that_forwards_tiny_parts_does_not_make_a_package_oversize`. |
| 3 | Confirmed by reading, and fixed: a poll discards its claims in each new epoch, and a term begins with an epoch. It has no test. |
| 4, 5 | Not checked or changed here. |

## Findings

### 1. The strict rules drop every honest batch if the network's time is ahead (gateway)

`cli/src/gateway/reader.rs:119-128, 152`, `cli/src/gateway/publisher.rs:122-140`. The rule compares the ledger's `time_ms` with the L1's time, with a margin of 60 s. The put does not check that rule.

1. Two thirds of the validators' clocks are ten minutes ahead, and are corrected. The network keeps that offset (`docs/operator-guide.md:279`).
2. A put returns 200, with an event whose time is ten minutes ahead of the L1's.
3. The L1 includes the commitment 12 s later.
4. Every gateway with `--strict-from` answers 418, "not certified before its inclusion". The nodes skip the batch for good.
5. The same happens to each later batch while the offset lasts.

All nodes agree, but the rollup loses batches that the gateway has confirmed. For Nitro, the offset must also exceed the margin in `MaxTimestamp`.

**Fix.** Let a put return its commitment only once `event.time_ms` is at most 30 s ahead of the gateway's system clock, without the network's offset. Otherwise answer 503, on which a batcher falls back to the L1, and fail `/ready`. State the condition in `docs/gateway.md`. Test it with validators whose clocks are ahead.

### 2. One faulty guarantor makes a valid split upload end with `Oversize` (guarantor)

`node/src/guarantor/bundle/halves.rs:78`, `node/src/guarantor/bundle/buffer.rs:108-111`. The builder and both co-guarantors write to one buffer, and share its limit of 16,384 runs. Line 59 of `halves.rs` converts an error that a co-guarantor can cause to `NoCosigner`, but line 78 does not.

1. A builder sends halves to A and F, the first two members of the group. F is faulty.
2. F forwards 16,385 non-adjacent parts of one byte to A, about 150 KB, before A's half has ended.
3. The builder's next part fails in `insert`, and A refuses with `Oversize`, which is permanent.
4. The builder aborts the other attempts, never retries A, and selects F as the lead. F refuses with `Oversize` too.
5. Two permanent refusals end the submission (`client/src/submit/failover/mod.rs:443-455`). The third member is not tried.

The result is `Unknown` with the cause `Oversize`, and not `Rejected`. But the gateway answers 413 (`cli/src/gateway/publisher.rs:330`), which tells Nitro that the message is too large, and a file's upload stops. F can repeat this for each split package, and nothing marks it as slow.

**Fix.** Convert the errors of `insert_part` at line 78 to `NoCosigner`. Also limit each forwarder to its own share of the runs, so that it ends only its own stream. Test it with a co-guarantor that forwards such parts and then refuses.

### 3. A successor's start slot can be later than the replies of its poll (ledger)

`node/src/ledger/sync.rs:105, 117, 134`, `ledger/src/holdings.rs:270`. The new rule needs a quorum without a block *after* the term has begun. But `claims` persists between iterations, and `start_slot` is the slot of the last iteration.

1. Before its term and before the first block, a successor collects a quorum of claims of height 0. It is paused before it confirms its head.
2. The ledger starts. The predecessor votes in many blocks, and denies an entry or seals its slot. Then the term begins.
3. The successor resumes, and counts the old claims with the new slot. With `lost_predecessor` set, it does not ask the predecessor.
4. Until it imports a block, it assures any stored shard, also of that entry.

That index has then both denied and assured, and counts as faulty. A false receipt needs a third of the indices to be faulty, so the risk is small.

**Fix.** Clear `claims` when the term begins during the poll, or set `start_slot` to the slot in which the oldest counted claim was requested.

### 4. One damaged page rebuilds up to 400 million records in one call (store)

`store/src/index/maintenance.rs:131-137`, `store/src/index/rebuild.rs:108-126`. Merges now proceed in steps, but the rebuild of a damaged run does not, and the largest run is 16 times larger.

1. One page of the largest run fails its checksum.
2. `maintain` scans all sections of that run, and merges the results with `Merge::write_run`, which has no row budget.
3. It holds the lock of `merges` throughout. No other merge proceeds and no expired run is removed, while appends add a run for each 16,000 records or so. A lookup of an absent key reads each of them.
4. The damaged run stays in use until the end. A restart discards the progress, because `load_runs` prefers the widest run.

**Fix.** Rebuild in steps with the same row budget, or replace the damaged run with a gap, which the rebuild after a start already fills in steps.

### 5. Tests and known issues that cover less than before

| Where | Change | Fix |
|---|---|---|
| `README.md`, 0290e6e9 | The row of `cadence-relays.toml` was replaced. 624e5590 addresses it, but `journal/overload-feedback.md:82` records one passing run of each mode, and the rules ask for three. | Run it twice more in each mode, or restore the row. |
| `simulation/tests/it/direct_path.rs`, 51cec3be | The test of a false quorum bounded the client's latency by eight trips. It now uses raw streams and a bound of 300 ms on a near network, so it no longer passes through the client's assembly. | Keep the new test, and add the same liar under `measure_latency`. |
| `checks/blackbox/profiles.py:126`, 4ec3cdba | `liars-expiry` had a third of mocks, and now has few enough to leave the ledger a quorum. It no longer checks that a third of liars cause no false `Expired`. | Keep a variant with 9 validators that checks only safety. |
| `ledger/tests/it/schedules.rs:228`, 69713a47 | The model scans its shards in the same step as a snapshot's import. A validator scans up to a block interval later, so the random schedules no longer have a statement between the two. The commit's subject is the ledger's hashes. | Make the scan a separate random event. |

## Read without a finding

- **Gateway.** No two gateways give the input and "invalid" for one commitment. This covers deleted events, an idle core whose last event is deleted, a head that lacks the event, and a gateway that is behind. Also the commitments' ranges, the batcher's offsets and retries, ranges of a get, and Nitro's methods.
- **Files.** The bounds of an untrusted table of parts, its signature, the binding of each part to its length and builder, empty ranges, torn journals, and the atomic output.
- **Index.** The cursor of a merge, the names of its temporary files, obsolete merges, expiry during a merge, `RecentReports`, `find_shard`, and `list_section_rows`.
- **Store.** The spare copy of an overwritten value, the restored tails, and the overlap that only transposed files store.
- **Ledger.** `has_deleted` and `complete_start`, the predecessor whose term an earlier release has expired, and the fixes of the first review.
- **Others.** The revalidation of guarantees, the ties of slow guarantors, the relay's batch of guarantees, the audit's lookup, the record search, the client's assembly of assurances, and the paused probes. The two experiments are reverted exactly. The removal of the known issue of `cadence-crash.toml` has three passing runs of each class.

## Not read

- e8317d9b, e6a23867 apart from the resulting failover rules, and the parts of 48baca44, c149a355 and 624e5590 that concern the chain's pipeline and the guarantor's statuses.
- The gateway's `cores.rs`, `queue.rs`, the retries of `publisher.rs`, and its HTTP server.
- The Python bindings of files, `cli/src/inputs.rs`, the index's `table.rs`, and the black-box support code of 0df42a18.
- Most new tests, among them those of 148a3e6d and 629f8189, and the journal's commits.
