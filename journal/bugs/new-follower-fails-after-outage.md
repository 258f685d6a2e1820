# A new follower failed after an outage

An independent tester of the fixes for time offsets found it with `follow/test_new_follower_fails_after_outage.py`. After four of six validators had been down for 50 slots, new followers of the healthy network ended with `ExpiredCursor`.

**Cause.** Since [1c1b771](follower-skips-overtaken-data.md), a follower started at expired slots that only those four still stored, so no quorum could confirm their packages.

**Fix.** That change to the followers is reverted, at the cost of reopening its bug.

**Test.** `new_follower_keeps_running_after_an_outage_of_two_thirds`.
