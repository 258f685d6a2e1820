# An expired cursor was resumed after the schedule had ended

Found by an independent tester of the clients' recorded histories, with `follow/test_follow_skips_expired_after_schedule_end.py`. With one validator down, `follow` skipped an expired package silently.

**Cause.** Only complete polls compared the cursor with retention, and they failed earlier.

**Fix.** Every poll does. Without a confirmed roster, the local clock and the last known validators' floors must agree.

**Test.** `cursor_expires_after_the_schedule_has_ended_with_a_validator_down`.

**Cost and limits.** The boundary does not move without a confirmed roster, so such a follower ends after one retention period.
