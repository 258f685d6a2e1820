# Invented pages stopped the Rust follower

An independent tester of lying validators found it, with `follow/test_endless_pages_stop_follower.py`. `follow` asked one nearby validator for page after page, and printed nothing.

**Cause.** A page could have entries outside the requested slots. A follower verifies none before its boundary, so their lister was never removed.

**Fix.** Such a page is no answer, as in Python. It costs nothing.

**Test.** `nearby_lister_of_invented_reports_before_the_boundary_stops_no_follower`.
