# Python's follower returned a report with a false mapping

An independent tester of the clients and connectors found it, with `follow/test_python_follower_returns_false_mapping.py`. It returned both reports of a disputed package, and `follow` only the correct one.

**Cause.** It refined each report under its own mappings, and never compared those with the parents.

**Fix.** It looks up each parent of a disputed report, and omits the report if the parent has another root that refine proves, with all its ancestors. An outage makes it retry. An unknown parent refutes nothing.

**Test.** `test_follower_omits_a_report_with_a_false_mapping`.

**Cost and limits.** One lookup per mapping of a disputed report. If an ancestor has expired or runs a PVM program, both reports are still returned, with `is_disputed`.
