# Tickets count as delivered although a reachable validator lacks them

**Kind:** wrong answer. **Promise:** A ticket reaches every reachable validator, "or its sender is told that it failed" (docs/guarantees.md). Reachability concerns the window's last tenth (docs/tickets.md).

**Trigger:** a validator restarts with a full disk at 98% of the window, and connects to every sender before its end.

**Expected:** `Unacknowledged`. **Got:** `Delivered` for 10 of 10 tickets.

**Repeats:** 2 of 2. The control exits with 0.

**Cause:** crates/tickets/src/timing.rs:86 decides at 98%, but the definition extends to 100%.
