# An upgrade after a rollback stopped deletion

An independent tester of upgrades found it: `upgrade/test_second_upgrade_stops_deletion.py`. Disk use grew for one retention period.

**Cause.** Release 0.2.0 leaves `state/running-time` as it is, so the whole rollback counted as downtime of all validators.

**Fix.** That release writes `state/time-floor` without tail copies. A start that finds such a file ignores the running time, and continues as after a first upgrade: see `bugs/lost-running-time-deletes-overtaken-data.md`. Comparing the two files' times was rejected, because a power loss just after a jump gives the same difference.

**Test.** `upgrade_after_a_rollback_does_not_delay_deletion`.

**Cost.** One more read of the floor's file at a start.
