# One undecided report stopped Python's listings

Found by an independent tester of the clients' recorded histories, with `listing/test_unsure_report_stops_python_listing.py`. With one validator down, `list_packages` failed on every core, and cursors did not advance.

**Cause.** A validator that is unsure of any report calls the page unsynced, and Python needed synced pages even where seals name every report.

**Fix.** Pages of sealed slots need not be synced, and a listing takes the seals of two thirds, as in Rust.

**Test.** `test_closed_slots_need_no_synced_page_and_lose_their_excluded_reports`.

**Cost and limits.** Slots that are not sealed yet still need synced pages.
