# A restart just after an upgrade of all validators delayed deletion

An independent tester of the fixes for clock jumps found it with `upgrade/test_restart_after_upgrade_delays_deletion.py`. Deletion was late by one retention period.

**Cause.** The first run overwrote `state/time-floor`, whose format shows the upgrade, but saved no running time until peers had confirmed the upgrade. The next start took that file for lost.

**Fix.** The running time is saved from the first slot on, with a flag for the pending confirmation. It keeps the earlier release's floor, so a jump between the two runs still deletes nothing.

**Test.** `restart_before_an_upgrade_is_confirmed_does_not_delay_deletion`.

**Cost and limit.** One more byte per save. The first save comes one to two slots after the start, so a common restart before then still delays deletion.
