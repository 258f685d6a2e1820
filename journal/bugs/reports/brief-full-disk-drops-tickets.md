# One failed write drops a validator's tickets for the epoch

**Kind:** lost tickets. **Promise:** "Each member of the next validator set makes `tickets_per_validator`" tickets (docs/tickets.md).

**Trigger:** the disk is full for 3 s at the proving time, until 11 s before the on-time limit.

**Expected:** 2 tickets. **Got:** empty `own_tickets`, and a failure count of 2.

**Repeats:** 2 of 2. The control exits with 0.

**Cause:** crates/node/src/tickets/sender.rs:33-37 and 60 never retry.
