# `follow` never started behind a slow link

Found by an independent tester of the CLI, with `follow/test_follow_never_starts_on_slow_downlink.py`. It received 28 MB and printed nothing.

**Cause.** All requests of a poll shared the link and one timeout, and the retry was as large.

**Fix.** Requests are sequential, and one that follows a failure has an eighth of the keys. A poll delivers about 2,048 packages, and a failed poll halves the next one's slots.

**Test.** `large_reports_are_listed_and_followed_although_they_take_many_timeouts`.

**Cost and limits.** A reply that times out is still discarded.
