# A withheld bundle disabled Python's reads by hash

An independent tester of the fixes of followers and disputes found it, with `reads/test_withheld_bundle_disables_python_read.py`. `find_guarantee` raised `UnavailableError`.

**Cause.** One failed fetch ended the comparison of all reports.

**Fix.** That report counts as unrefuted, and one with proven mappings wins over it.

**Test.** `test_report_with_proven_mappings_wins_over_an_unrefuted_one[withheld_bundle]`.

**Cost and limits.** Python tries the reports in the order of their holder counts, and each withheld one before the correct one costs a failed fetch.
