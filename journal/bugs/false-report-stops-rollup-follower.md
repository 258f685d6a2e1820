# One false report stopped the example rollup's followers

An independent tester of the clients and connectors found it, with `follow/test_false_report_stops_rollup_follower.py`. A follower exited at the same block in every run.

**Cause.** It believed a report's height before the audit. It kept only the first report of a height and ended if that was false, and it took a far height for proof of a missing block.

**Fix.** It keeps every report of a height, and skips the false ones. It audits a report before it concludes that a block is missing.

**Test.** `follower_skips_false_reports_of_the_next_height_and_of_a_far_one`.

**Cost.** One audit per false report.
