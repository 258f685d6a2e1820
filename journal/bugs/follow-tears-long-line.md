# SIGTERM on a full pipe left a part of a line

An independent tester of the clients' recorded histories suspected it from the code. It has no script.

**Cause.** A JSON line with its cursor can exceed `PIPE_BUF`. The kernel took a part of it, and the process ended in the blocked write.

**Fix.** With `--cursor`, `follow` waits before such a write until the pipe has room for the line, or is empty.

**Test.** `test_sigterm_on_a_full_pipe_leaves_no_partial_line_of_the_cli`, on real processes.

**Cost and limits.** Less of the pipe is used for long lines. One that exceeds the pipe's capacity, usually 64 KiB, can still be cut. It then has no newline, and the exit status is 1.
