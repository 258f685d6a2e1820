# `follow` repeated lines after SIGTERM

Found by an independent tester of the clients' recorded histories, with `follow/test_follow_repeats_after_sigterm.py`. A slow consumer read 6 of 20 packages twice, although `follow` exited with 0.

**Cause.** The exit waited one second for the pipe, and the consumer read the rest afterwards.

**Fix.** The exit waits for as long as the reader advances, and ends at once if it has closed the pipe. After 5 s without a read it exits with 1 and says that lines will repeat.

**Test.** `exit_waits_for_a_slow_reader_and_fails_if_lines_stay_unread`.

**Cost and limits.** A process cannot know whether a paused reader will continue, so those lines are repeated and not skipped.
