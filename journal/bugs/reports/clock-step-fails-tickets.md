# A brief clock step fails tickets that every validator pools

**Kind:** wrong answer. **Promise:** `NoQuorum` means "Fewer than a quorum acknowledged" (docs/tickets.md).

**Trigger:** the sender's clock is 25 s ahead for 3 s early in the window.

**Expected:** `Delivered`. **Got:** `NoQuorum` for 2 tickets that are in every pool in time.

**Repeats:** 2 of 2. The control exits with 0.

**Cause:** crates/node/src/tickets/sender.rs:154-161 decides by the unconfirmed clock, as does line 114.
