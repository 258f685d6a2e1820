# `status` reported no holders after the schedule's end

An independent tester of the operator's tools found it, with `status/test_status_zero_holders_after_schedule_end.py`. `fewest_holders` was 0 while every package was readable.

**Cause.** It counted assurances, which a validator does not sign without a record, or while it is syncing.

**Fix.** It counts the answers to CE 232.

**Test.** `holders_are_counted_after_the_schedule_has_ended`.

**Cost and limits.** The count is the validators' word over authenticated connections, without signatures.
