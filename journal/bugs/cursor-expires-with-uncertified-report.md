# A cursor expired with a report that was never certified

Found by an independent tester of the clients' recorded histories, with `follow/test_cursor_expires_with_uncertified_report.py`. Two guarantors crashed before they sent shards. One retention period later, a pause of four slots ended `follow`.

**Cause.** Validators exclude such a report only if someone asks for its outcome. It stayed in the cursor, which cannot record that two thirds lacked its shards.

**Fix.** Once it has lacked them until an eighth of the retention after its slot settled, both followers ask for its outcome, as a builder would, and drop it when a quorum has excluded it. Saving the last check in the cursor was rejected, because repair may certify the report while the follower is stopped.

**Test.** `follower_has_an_abandoned_report_excluded_before_it_expires` and `test_follower_has_an_abandoned_report_excluded`.

**Cost and limits.** Guarantors that return later than that cannot complete the package. With a third down nothing is excluded, and a follower that is stopped at the expiry continues from `next_cursor`.
