# A bundle that took over 120 s was called unavailable once it had arrived

An independent tester of the public ports found it, with `reads/test_slow_bundle_read_called_unavailable.py`. One reader at 700 kbit/s was enough, also on 5c6e8ca.

**Cause.** Progress extended only the deadline of the step that made it. The download of the exports then began after the read's deadline, and ended before its first request.

**Fix.** All steps of a read share one `Deadline`, which each step postpones to 30 s after its last progress.

**Test.** `exports_are_read_after_a_bundle_that_outlasts_the_timeout`, which fails with `Unavailable` if `gather` does not postpone the deadline. A first form with two concurrent reads failed with `Overloaded`, correctly: the second waited 120 s for the client's own memory.

**Cost.** One allocation per read.
