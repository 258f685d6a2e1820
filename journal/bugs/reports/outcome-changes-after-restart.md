# A delivered ticket becomes `SenderDown` after a restart

**Kind:** wrong answer. **Promise:** `SenderDown` means "The sender was not running at the end of the window" (docs/tickets.md).

**Trigger:** ENOSPC on the ticket log at the decision, and a later restart.

**Expected:** the same outcomes. **Got:** `Delivered` before the restart, and `SenderDown` after it.

**Repeats:** 2 of 2. The control exits with 0.

**Cause:** crates/node/src/tickets/sender.rs:121 ignores the failed write and never retries it.
