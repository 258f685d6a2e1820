# An expired cursor skipped deleted packages without an error

An independent tester of the fixes for time offsets found it with `follow/test_expired_cursor_skips_packages.py`, after an upgrade of all validators and after lost running times.

**Cause.** Since [1c1b771](follower-skips-overtaken-data.md), a follower took validators without a running time to store every slot. Their empty listings of deleted slots then moved its cursor.

**Fix.** That change to the followers is reverted, at the cost of reopening its bug.

**Tests.** With the followers of 1c1b771 restored, both of these fail:

- The simulation's `cursor_before_deleted_packages_expires_although_two_thirds_have_lost_their_running_time` then gets a package of slot 80 instead of `ExpiredCursor`. Like the script, it keeps submitting, and four of six lose the file. An earlier simulation in which all six lost it passed with 1c1b771 too, and was dropped.
- Python's `test_cursor_expires_although_the_validators_have_lost_their_running_time` mocks the replies to CE 228.
