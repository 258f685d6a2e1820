# `follow --cursor | consumer` repeats packages after SIGTERM if the consumer is slow

- **Kind:** wrong answer, in plain use. The fix of `follow_cursor_passes_unread_lines` caused it.
- **Promise:** `follow` prints each certified package once, and lines repeat only after SIGKILL or a power loss (docs/cli.md).
- **Trigger:** the consumer takes one line from the pipe every 0.3 s, up to its end. `follow` gets SIGTERM while lines are waiting, and is started again.

**Got:** the second run printed 6 of 20 packages again, although the first exited with 0. A full pipe repeats up to 64 KiB. In the control, with a fast consumer, none repeats.

**Cause:** `Delivery::finish` (crates/cli/src/delivery.rs) waits for one second, and then exits with lines in the pipe that the cursor has not passed. The consumer still reads them.

**Elsewhere:** every other exit while the reader is alive, such as SIGINT.
