# `follow --cursor` skips packages if its consumer is a Node.js parent

- **Kind:** packages are skipped silently. It is `cli/follow_cursor_passes_unread_lines` for a socket. That fix's journal entry names this limit, but the manual and the known issues do not.
- **Promise:** `follow` prints each certified package once, and saves its position "for a pipe only once the line has been read" (docs/cli.md).
- **Trigger:** standard output is a Unix socket pair, and the consumer exits with unread lines. `child_process.spawn` of Node.js creates such a pair for its default, `stdio: "pipe"`.

**Expected:** the next run prints the unread packages.

**Got:** a consumer without a buffer read one of ten lines. `follow` exited with 0, and the next run printed none of the other nine. A real Node.js consumer lost two of three packages, which were certified while it processed the first.

**Repeats:** 2 of 2 runs, and one with Node.js. The control, with a pipe, loses none.

**Cause:** `Delivery::new` (crates/cli/src/delivery.rs) sets `is_pipe` only for `FileType::Fifo`, so `save_delivered` counts a socket's queue as read.

**For a fix:** `SIOCOUTQ` of a Unix socket counts allocated memory and not bytes, and becomes 0 also when the peer closes with unread data.
