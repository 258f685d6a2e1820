# Undecided or invented reports ended a follower that resumed near its cursor's expiry

An independent tester of the last fixes to followers found these, with `follow/test_invented_report_ends_resumed_follower.py` and `follow/test_reports_of_another_core_end_follower.py`. With one of six validators down, a resumed follower ended with a false `ExpiredCursor`, and skipped nothing. In Python, the fix in `bugs/unsure-report-ends-python-follower.md` had caused the first, and made the second more frequent. Rust had both before.

**Cause.** Seals put a report into the cursor unless a quorum excludes it, and both clients ignore denials in a report's last eight slots. Reports of other cores stay there until a lookup shows their core, and Python made one such lookup per pass.

**Fix in Python.** In the expiring slots, a report that the seals of two thirds lack does not enter the cursor. That is the evidence of a denial, at most eight slots before the expiry. A pass also looks up 16 reports at once, including denied ones of those slots. It costs one more poll of seals in those slots.

**Tests.** `test_expiring_report_that_two_thirds_lack_does_not_enter_the_cursor` and `test_one_pass_drops_several_expiring_reports_of_another_core`.

**Fix in Rust.** The same two changes. The poll that finds a doubtful report now also looks it up and asks for denials, where it used to leave that to the next poll. In the expiring slots, the seals of two thirds that lack a report count as its denial, also for a report that a saved cursor already has. The oldest retained slot is left out, because a seal states `Absent` for a slot that its validator has just deleted.

**Tests in Rust.** The three tests that call `check_follower_outlasts_report`. Each ended with `ExpiredCursor` before the fix.
