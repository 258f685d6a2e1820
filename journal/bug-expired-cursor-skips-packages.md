# An expired cursor skipped deleted packages without an error

An independent tester of the fixes for time offsets found it with `offsets/expired_cursor_skips_packages`, after an upgrade of all validators and after lost running times.

**Cause.** Since [1c1b771](bug-follower-skips-overtaken-data.md), a follower took validators without a running time to store every slot. Their empty listings of deleted slots then moved its cursor.

**Fix.** That change to the followers is reverted, at the cost of reopening its bug.

**Test.** Only the script shows this effect. A simulation in which all six lost the file passed with 1c1b771 too, and was dropped. `new_follower_keeps_running_after_an_outage_of_two_thirds` fails if that change returns.
