# Four validators without a running time outvote two that show a jump

An independent tester of the last fixes found it with `revisions/lost_running_times_outvote_jump`. After a shared clock jump, four of six validators restarted without `state/running-time`. One or two of them lost their shard of an overtaken package before its retention ended.

**Cause.** `adopt_retention_time` counts replies without a time as agreement with an upgrade. Two thirds of them override stated times that show the jump.

**Fix.** The format of `state/time-floor` shows which release ran last. If it was this one, an upgrade needs the agreement of all validators, since a silent one may know of a jump too. After an earlier release two thirds still suffice, or one faulty validator could delay all deletion by a retention period.

**Test.** `two_thirds_without_a_running_time_do_not_outvote_a_jump`.

**Cost.** If two thirds restart a second time before an upgrade is confirmed, deletion waits for all validators, or for one retention period.

**Limit.** Two thirds that lose `state/time-floor` as well look like release 0.1.0, which saved neither file.
