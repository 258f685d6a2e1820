# A retained segments root was called expired

An independent tester of the CLI found it, with `cli/retained_root_called_expired`. 25 of 488 reads failed while 41 packages with the root were retained.

**Cause.** The search chose the oldest retained package, which expired before the read.

**Fix.** A client prefers packages that outlast its read timeout, then tries all that are stored. It refuses no read by the clock.

**Test.** `read_by_root_prefers_a_package_that_outlasts_it`.

**Cost.** A failing read by root takes a second survey.
