# One validator that was down stopped `follow --audit` after two refills

An independent tester of the last fixes found it with `imports/test_outage_after_refills_stalls_audit.py`. `imports/test_short_outage_skips_audit.py` and the expected failure `expired_parents_are_verified_after_refills_of_over_a_third` had the same cause.

**Cause.** Since a43a1ec, a reader needs an expired parent's root from two thirds, and a refilled or new validator never got it. With two of six refilled, a silent validator could be the fourth holder, so the follower waited for it.

**Fix.** A validator whose history has a gap, because its disk is empty or it was away for a retention period, searches the retained packages for dependencies whose root it lacks (`custody/root_repair.rs`). It polls its peers over CE 253, and saves a root by the reader's own rule, `ExpiredRootTally`. So the first copy of a root is made only if a reader would have accepted it from the original holders. Reports list the parents by hash, which go first. Imports by root need each importer's package, and wait for the repair of shards. A step that more replies could change is tried up to 16 times, and a restart repeats an unfinished repair.

| Rejected, without being built | Reason |
|---|---|
| Let the follower continue without a verdict | That is `imports/test_outage_leaves_import_unaudited.py`. |
| Copy a hash's root from over a third | Liars and one honest holder of an uncertified report are that many. |
| Copy all roots in bulk | Rows have salted fingerprints in place of keys, so it needs a new format, and seals for expired slots. |
| Stay incomplete until the repair has ended | Two guarantors could prolong that with dependencies that do not exist. |

**Tests.** Without the repair, `expired_parents_are_verified_after_refills_of_over_a_third`, its counterpart for replacements and `root_repair_continues_after_a_restart_and_an_outage` fail. If the repair counts one reply twice, `refilled_validators_do_not_confirm_one_of_two_roots` and `refilled_validator_does_not_copy_a_root_that_only_a_third_name` fail.

**Cost.** Up to a quarter of `repair_requests_per_slot` in addition, within `repair_mbit`. A refilled or new validator fetches the package of every retained importer, which may decode its bundle. By calculation, that is one package per 28 slots at 1,023 validators, or one poll of 16 keys per 85 slots. It was not measured at that count.

**What remains.**

- A root cannot be copied once over a third lack it (`expired_parents_are_verified_if_over_a_third_are_replaced_before_a_repair`), and a large, busy network does not finish the repair. A follower still waits while only the silent validators could confirm a root.
- `status` does not show the repair. Its end is logged.
- Roots that are lost without a gap in the history, as in a damaged file, start no repair.
- A validator that holds a shard of another report with the parent's hash does not copy the root.
- The copy for an import by root has no anchor slot, so CE 218 gives 0 for it.
