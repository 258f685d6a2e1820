# A paused sender reports `NoQuorum` from stale counts

**Kind:** wrong answer. **Promise:** `NoQuorum` means "Fewer than a quorum acknowledged" (docs/tickets.md).

**Trigger:** SIGSTOP from early in the window until after it.

**Expected:** `SenderDown`. **Got:** `NoQuorum` for tickets that the other eight validators pooled in time.

**Repeats:** 2 of 2. The control exits with 0.

**Cause:** crates/node/src/tickets/sender.rs:154-161 decides however old its last poll is. Only line 114 detects an absence.
