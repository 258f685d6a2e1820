# A brief clock step cancels a validator's part in the next lottery

**Kind:** lost tickets. **Promise:** "Each member of the next validator set makes `tickets_per_validator`" tickets (docs/tickets.md). "Validators then fetch the tickets that they lack" (docs/tickets.md).

**Trigger:** one clock is 45 s ahead for 4 s in the epoch before. That validator is later cut off for half of the window.

**Expected:** 2 own tickets and a complete pool. **Got:** no own tickets, and 3 to 6 missing 20 s after the partition.

**Repeats:** 2 of 2. The control exits with 0.

**Cause:** crates/node/src/tickets/session.rs:223-235 and catch_up.rs:26-35 run once, by the unconfirmed clock. proxy.rs:137-152 ends duties by it too.
