# Large outputs stopped `list` and `follow`

Found by an independent tester of the CLI, with `cli/large_outputs_stop_list_and_follow`. 1,000 guarantees of 48 KB could not be fetched.

**Cause.** A reply is cut at 1 MiB, and the rest went to a search that has 5 s.

**Fix.** A cut reply is continued, and up to four validators are asked in turn before the search. A poll ends after about 2,048 guarantees.

**Test.** `large_reports_are_listed_and_followed_although_they_take_many_timeouts`.

**Cost and limits.** Requests for guarantees are sequential.
