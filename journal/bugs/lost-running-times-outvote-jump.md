# Four validators without a running time outvote two that show a jump

An independent tester of the last fixes found it with `clocks/test_lost_running_times_outvote_jump.py`. After a shared clock jump, four of six validators restarted without `state/running-time`. One or two of them lost their shard of an overtaken package before its retention ended.

**Cause.** `adopt_retention_time` counts replies without a time as agreement with an upgrade. Two thirds of them override stated times that show the jump.

**Fix.** The format of `state/time-floor` shows which release ran last. If it was this one, a missing running time counts as a damaged one does, and never as an upgrade.

**Failed attempt.** Requiring the agreement of all validators still lost the shards if all had lost the file, which an independent tester of the store's fixes showed with `clocks/test_all_running_times_lost.py`.

**Test.** `two_thirds_without_a_running_time_do_not_outvote_a_jump`. `upgrade_of_all_validators_at_once_does_not_delay_deletion` had kept this release's floor, which is the lost case. It now writes the floor as 0.2.0 does.

**Cost.** If all validators are upgraded at once, and over a third restart again in the four slots before that is confirmed, deletion was late by one retention period, until [that state was saved](restart-after-upgrade-delays-deletion.md).

Two thirds that lost `state/time-floor` as well [looked like release 0.1.0](lost-floors-taken-for-upgrade.md).
