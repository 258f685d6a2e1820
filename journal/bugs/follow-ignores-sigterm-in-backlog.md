# `follow` repeated a full pipe of packages after SIGTERM

An independent tester of the clients and connectors found it, with `follow/test_follow_ignores_sigterm_in_backlog.py`. The signal watchdog had introduced it: the run exited with 1, and the next one repeated 46 packages.

**Cause.** With a backlog, the loop never yielded, and the write of a short line blocked on the full pipe. Only the watchdog saw the signal, and it exits without saving the cursor.

**Fix.** Every line waits asynchronously until the pipe is writable, and the loop yields before each write. That adds one `poll` per line.

**Test.** `short_line_waits_for_a_full_pipe_without_blocking` covers the wait. The yield matters only for a long backlog into an output that never fills, and has no test of its own.
