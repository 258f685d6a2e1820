# `follow --cursor | consumer` repeats a full pipe of packages after SIGTERM during a backlog

- **Kind:** wrong answer, in plain use. `follow/test_follow_repeats_after_sigterm.py` was fixed only for a backlog that fits into the pipe.
- **Promise:** `follow` prints each package once. "After SIGINT or SIGTERM, `follow` waits until the pipe is read or closed", and fails only "if the reader pauses for 5 s" (docs/cli.md).
- **Trigger:** `follow` has a backlog of 130 packages, and its consumer takes a line every 0.2 s. It gets SIGTERM, and is started again.

**Got:** the first run went on printing for 5 s, and exited with 1 and no message. The second run printed 46 packages again, which the consumer had read.

**Repeats:** 2 of 2 runs. The control, whose 30 lines fit into the pipe, passes. Release 5c6e8ca, which has no watchdog, prints its whole backlog and repeats nothing.

**Cause:** `print_packages` (crates/cli/src/commands/follow.rs) never yields while the follower has certified packages: their futures are ready, and `Delivery::wait_for_capacity` returns at once for a line of up to 4,096 bytes, whose write then blocks. `run_on_runtime` therefore never sees the signal, and the watchdog (crates/cli/src/process.rs) ends the process without `Delivery::finish`.

**Elsewhere:** by the code, a reader that needs over 5 s for one page of a full pipe has the same effect without a backlog in the follower. So does a long backlog into a regular file on a slow disk, where the watchdog can exit between a line and its cursor.
