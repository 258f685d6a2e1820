# A false mapping disabled Python's reads by hash

An independent tester of the fixes of followers and disputes found it, with `imports/test_false_mapping_disables_python_read.py`. `find_guarantee` raised `UnavailableError`.

**Cause.** Python refined each report under its own mappings, and so refuted neither.

**Fix.** It proves the mappings by refining the ancestors, as Rust does.

**Test.** `test_report_with_proven_mappings_wins_over_an_unrefuted_one[false_mapping]`.

**Cost and limits.** Up to 9 lookups and refines of ancestors. A Python follower still returns both reports, with `is_disputed`.
