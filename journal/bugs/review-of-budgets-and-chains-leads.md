# Review of budgets, chains and the ledger's fixes

It covers 3f4cbbb2 to 6f4cdedc. **Every finding was found by reading, and none was reproduced.** No test ran. Line numbers are those of 6f4cdedc.
The testbed, the Python package and the transport's change got only a short reading.

Findings 1, 2, 3 and 6 are fixed, and so is `Oversize` in 8. The builder's guide states 4, and the saturation test requires 99% again. The rest is open.

## Findings, worst first

### 1. A valid `bytes_per_slot` stops the whole network for the signed horizon
`client/src/authority/desired_state.rs:303` accepts any value from 100,000. An empty package is charged R × 4,096 bytes, which exceeds that minimum from R = 25,
and is 1,400,832 with 1,023 validators. An operator sets 1,000,000, which is plausible because a rollup's quota has a key of the same name. The authority signs it, and
`node/src/guarantor/admission.rs:137` refuses every package as `Oversize`. Signed records never change, and the default horizon is one day.

Fix: make the minimum in `to_roster` depend on R, such as `get_charged_len(100_000, 0)`.

### 2. A reused `ChainJournal` does not guard against a fork
`client/src/submit/chain/journal.rs:94` reads the entries that the file had when it was opened. A builder keeps a clone of the journal or of its `ChainOptions`, so opening
the file again fails as `Locked`. Its chain fails with `Timeout`, and it drops the submitter and starts another with the clone. That one sees no package of the first, so
it accepts other content for a block that may be certified. After `Rejected`, the reverse happens: truncated entries from before the opening still give `OtherBlock`.
Python opens the path at each start, and is not affected.

Fix: read the entries again in `ChainSubmitter::start`, or refuse a journal that a submitter has used.

### 3. A rejected block removes descendants that may be certified from the journal
`chain/driver.rs:282` truncates from the rejected index on, and the builder's guide says that a new submitter may replace those blocks. Only the rejected block is proven
uncertified. A later block can be certified if it does not import its parent, or if its parent's segments root equals that of an earlier package. Its replacement then gives
two certified contents at one index, without `OtherBlock`.

Fix: remove a later block only if all its packages name a rejected one by hash, directly or through others. At least, the guide must say that replacing them risks a fork.

### 4. A child can be anchored before its parent, which the example's follower calls a loss
A refused parent is anchored again two slots later. Its child names it by root, so the child's package stays current (`Block::find_current`) and is certified with the old anchor.
`examples/rollup/follower.rs` assumes that "the sequencer anchors no block before its parent". It would stop with "has expired or was never certified" once the child's slot
is passed. The example's own sequencer does not use `ChainSubmitter`, but a rollup that copies this follower and pipelines is affected. The guide warns only of duplicates.

Fix: let the follower wait for a signing window beyond the child's anchor and document that, or issue a child again whose anchor precedes its parent's.

### 5. A validator that knows that it has lost votes may vote again at the same height
`store/src/checkpoint_log.rs:215` and `:222` erase a checkpoint after two failed reads in immediate succession, and an unreadable batch shortens the log. Before, the log did
not open and nothing changed. `open` does not report the loss, and the poll at the start compares only heads. If the height has not advanced, as in a halt, the validator
can sign a second vote in a round or forget its lock. The documents count this among the 341 faults, so no promise breaks. But the fault is now automatic, is not logged,
and can follow from a transient error.

Fix: return the loss from `open`, log it, and wait between the reads. Abstaining until the next height would also be safe, but blocks a halted ledger that needs this voter.

### 6. A fallback core that does not authorize the builder ends the chain
`chain/cores.rs:91` and `CoreSelector::probe_candidate` check only that a group can sign. After a revocation on one fallback core, or with a wrong entry in
`fallback_cores`, the first move to it gives `Rejected` or `Unknown`. `Pipeline::poll_action` then fails the chain, although other cores work. The error appears only during a failover.

Fix: skip the cores whose roster lacks the builder's authorizer.

### 7. Limits that do not follow the budget
`journal/budgets.md` names two. A third is CE 239 (`custody/certification.rs:126`), which refuses if more than 4,096 shards of up to 256 slots are missing. At 680 packages
per second, that is one 6 s slot of downtime. Such a validator gives no vote to the count of holders until it has repaired them.

The comparison of recent guarantees also treats a listing that it cut off after 8 pages as complete (`custody/recent.rs`, `list_pages`).

### 8. Smaller ones
- The random fault tests never set `packages_per_slot`, and `simulation/src/gauges.rs:41` has the old quota as a constant. So they run only at 2, while a new network has 48.
- A reservation is half a slot. With `packages_per_slot = 1`, or a low `bytes_per_slot`, the rest comes from the unreserved part, which a flood can use up. The guides promise
  one package per slot to each of four rollups without that condition.
- `Oversize` counts no outputs. A package that exceeds `bytes_per_slot` through its outputs is signed, or is refused as `RateLimited` after each refine. The operator's guide says `Oversize`.
- A replaced validator may stop only once the ledger has a head. During an upgrade that has not reached a quorum, `status` never releases an upgraded one.
- `save_lost_end` only logs a failed write. If a later checkpoint is saved before the marker is, the next start forgets the loss.
- `Request::CheckRegistered` changes the index of `GetEvents`, and the threshold of a closure changes the transition. Ledgers of 3f4cbbb2 and 6f4cdedc must not be mixed. No release has a ledger.
- `ledger-model.md` still lists "close at 682" as a detected mutation, which is now the rule. `changed-tests.md` has none of the changes below.

## What held
| Question | Result |
|---|---|
| Can a child be signed without its parent's guarantee, or on other exports? | No path was found. `sign_report` has one caller, after `verify_parents`. Every key that was taken from own exports is recorded before resolution ends, prerequisites included. A hash is compared with the bundle's mapping, and a root needs a guarantee of that root. No test covers a prerequisite in flight. |
| Does a journal of 7ca1b54f open? | Yes. The header, the lines and the bound for a torn first write are unchanged. |
| Does a network of 7ca1b54f keep its limits? | Yes. A roster without the entries gives 2 packages and the old quota, and the authority keeps the signed values. |
| Does a validator of 7ca1b54f accept the new records? | Yes. It ignores entries with the quota's tag, and limits neither their number nor their order. It keeps the old quota, as the guide says. |
| Does a quota hold across a change of budget? | Yes. A rotation ends with its epoch, and guarantors and assurers both charge by the guarantee's slot. Outputs are settled before signing. |
| The pairing check, against `blst` 0.3.17 | Correct. `as_fp12` commits both pairs, `blst_fp12::default()` is one, and the loop for two pairs does not handle the identity, which the caller excludes. The subgroup check remains. No test of the ledger names the identity. |
| Batched co-paths | Correct for unequal depths and malformed claims, and existing tests cover both. |
| The relays' delay | No wrong answer. A cancelled wait is removed, and the delay is capped at 100 ms. One slow scatter now throttles its lead for up to 4 s, which was not measured with validators down. |

## Changed tests
| Test | As strict as before? |
|---|---|
| `slow_validators_do_not_block_the_imports_of_another` | Stricter: all ten seeds instead of one. |
| `tally_has_exact_thresholds` | Yes, at the new threshold. 683 + 682 − 1,023 = 342 still exceeds 341 faults. |
| `report_model`, "a sealer has assured", deleted | Yes with a third of faults, because the margin that needed it is gone. **No** in `receipt_is_certified_after_a_replacement`, which has one liar. Restore it with the bound `fault_count + count / 3`. |
| `read_error_fails_the_open_only_if_it_may_hide_an_item`, replaced | **No.** It required that a read error loses nothing, and its replacement requires the loss (finding 5). The case of an unreadable block beyond the end is gone. The check of later items is new. |
| `validator_with_an_unreadable_log_keeps_assuring`, replaced | **Partly.** Voting is checked in four cases. Nothing replaces the bounds of 100 streams and 1 s while the driver cannot open, which can still happen. |
| `ledger_mutations.py` | As many thresholds, and two more mutations. That all are detected was not checked. |
| `bad_input` (kind 240 to 252), `capacity`, the ledger's flood and halt, the unit tests of the rate and the report budget | Yes. The limits are equal in the new units. |
| `operator`, `methods`, `memory`, and those of the testbed | Only additions. CI now runs `sample_exchanges_segment_shards_with_stand_ins` among the tests that need an idle host, with the same assertions. |

## The saturation test's bound
Lowering it from 99% to 95% after a seed gave 97.6% changes a fault test's limit after a failure, which the project's rules forbid. `cadence-relays.toml` requires 99%.

The stated reason, that 126 packages allow only one late one, does not hold. The same assertion requires 99% of 105 packages before the burst, and three late packages in a
deterministic run are an event with a cause. The test still detects the old collapse, which gave 0 and 1%, but it would pass with six late packages.

Restore 99%, and measure 23 slots as the scenario does, which is 483 packages. Run the seed that gave 97.6%, and find out why its three packages were late. Until that is fixed, record it as a known miss.
