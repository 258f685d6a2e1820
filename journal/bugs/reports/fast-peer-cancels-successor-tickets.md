# A peer's fast clock silently cancels a successor's tickets

**Kind:** silent loss. **Promise:** "Each member of the next validator set makes `tickets_per_validator`" tickets (docs/tickets.md).

**Trigger:** another validator's clock is 10 s ahead when the successor's first lottery starts.

**Expected:** 2 tickets. **Got:** none, and a failure count of 0.

**Repeats:** 2 of 2. The control exits with 0.

**Cause:** a peer's request can open a session one skew before its epoch. `get_own_index` at crates/node/src/tickets/session.rs:225 does not yet cover the successor's epoch, so `prepare` returns. It should use `member_index`.
