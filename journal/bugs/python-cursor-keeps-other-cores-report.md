# Python's cursor kept an unconfirmed report of another core

An independent tester of the clients' recorded histories suspected it from the code. It has no script.

**Cause.** Seals list unsure reports of any core. Python read the guarantee of an undecided report only once it was certified, so the expiry of another core's report raised `ExpiredCursorError`. Rust reads each guarantee.

**Fix.** Each complete pass looks up one undecided report whose certification is unknown, and drops it unless the cursor selects it.

**Test.** `test_unconfirmed_report_of_another_core_leaves_the_cursor`.

**Cost.** One lookup of up to 2 s per pass while such a report exists.
