# A slow lookup stopped the Python follower

An independent tester of lying validators found it, with `follow/test_slow_lookup_stops_python_follower.py`.

**Cause.** Only the lister was asked for the guarantees of its page, and each byte extended the timeout.

**Fix.** After 2 s for 256 positions, another validator is asked too, and then two thirds for those that it lacks. The first result counts. A fixed timeout would fail on slow links, and `run_hedged` alone would cancel the short denials in favour of the liar's longer reply.

**Test.** `test_lister_of_invented_reports_does_not_prolong_a_listing[slow_lookup]`.

**Cost and limits.** A slow link carries the guarantees twice, and a liar delays each pass by 2 s. The delay is longer while fewer than two thirds are up and synced.
