# A Python cursor expired with an excluded report

Found by an independent tester of the clients' recorded histories, with `follow/test_python_cursor_keeps_excluded_report.py`. A short stop at the end of its retention gave `ExpiredCursorError` for good.

**Cause.** Python never read the seals of undecided reports again.

**Fix.** Each complete pass does so for one scope, as in Rust.

**Test.** `test_closed_slots_need_no_synced_page_and_lose_their_excluded_reports`.

**Cost and limits.** One more poll of seals per slot while a report is undecided.
