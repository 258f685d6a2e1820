# A jump of the monotonic clocks deleted data up to eight slots early

The author of the ledger's retention knew of it, and `clock_jump_shortens_retention_by_at_most_eight_slots` tests the bound. Deletion was fixed first, and then the early end of reads.

**Cause.** No validator can tell such a jump from a slow block, so a block adds up to eight slots or block intervals to the running time, and `retained_start` follows. Deletion waited only for 1/32 of the retention, which is less than eight slots for a retention below 256.

**Fix.** Deletion waits at least for the longest step of a block (`get_max_jump_slots`). That covers one jump in a retention period. No rule of validity has changed.

| Option | Why it lost |
|---|---|
| Wait only after a long step of the running time | A silent leader causes such steps too, and a validator that imports a snapshot sees no steps. |
| Wait only after the validator's own timer was late | It needs a further state file, and a validator that was down during the jump has not seen it. |

**Cost.** With a retention below 256 slots, disks hold up to eight slots more. The default retention is unaffected.

**Test.** `retention::jump_of_the_monotonic_clocks_deletes_nothing_early`, which was an expected failure.

**Changed bounds.** These tests bound how late deletion may be. Each bound has moved by exactly the added delay, which is eight slots less 1/32 of the test's retention.

| Test | Retention | Before | After |
|---|---|---|---|
| `bad_input::expired_import_is_refused` | 4 | 8 slots | 16 |
| `storage::failure_mode_10_expiry_under_load_delays_no_assurance` | 8 | 15 to 19 records, at one per slot | 23 to 27 |
| `storage::data_expires_at_the_end_of_retention_and_not_before` | 16 | 3 slots | 11 |
| `storage::data_expires_while_a_quorum_is_up` | 16 | 3 slots | 11 |
| `storage::halted_ledger_deletes_nothing` | 16 | One lifetime | 8 slots more |
| `retention::full_disks_delete_expired_data` | 40 | 8 slots | 15 |
| `retention::refills_in_the_first_retention_period_do_not_delay_deletion` | 150 | 10 slots | 14 |
| `upgrades::upgrade_of_all_validators_at_once_does_not_delay_deletion` | 150 | 18 or 29 slots | 22 or 33 |

**Reads.** Reads, imports and listings end with `retained_start`, so they still ended up to eight slots early. A validator now reads its raw clock twice per slot, and omits a step of over a slot and 2 s from the time that it counts as a leader. A jump thus counts for nothing, like a pause of the leader. `retention::jump_of_the_monotonic_clocks_ends_no_reads_early` was an expected failure, and now passes. The upper bound of `…_deletes_nothing_early` has moved by the eight slots that no longer count.

**What remains.** A shorter jump counts. A lying leader of the block after a jump can still count up to eight slots, so the delay of deletion stays. Voters could refuse that block only by a new rule of validity.
