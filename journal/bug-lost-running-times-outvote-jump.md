# Four validators without a running time outvote two that show a jump (open)

An independent tester of the last fixes found it with `revisions/lost_running_times_outvote_jump`. After a shared clock jump, four of six validators restarted without `state/running-time`. One or two of them lost their shard of an overtaken package before its retention ended.

**Cause.** `adopt_retention_time` counts replies without a time as agreement with an upgrade. Two thirds of them override stated times that show the jump.

Open.
