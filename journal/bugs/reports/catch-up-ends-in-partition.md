# Four validators in a minority partition stop fetching missing tickets

**Kind:** incomplete pool. **Promise:** "Validators then fetch the tickets that they lack" (docs/tickets.md).

**Trigger:** 4 of 15 validators are cut off together until after the merge time.

**Expected:** complete pools. **Got:** each lacks 18 or 19 of 22 delivered tickets 20 s after the partition.

**Repeats:** 2 of 2. The control exits with 0.

**Cause:** crates/node/src/tickets/catch_up.rs:70-73 stops after any three replies, however incomplete those pools are.
