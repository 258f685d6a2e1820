# A start with a fast clock silently stops ticket generation after the correction

**Kind:** silent loss. **Promise:** "Each member of the next validator set makes `tickets_per_validator`" tickets (docs/tickets.md).

**Trigger:** a validator starts with its clock a day ahead, which is corrected 3 s later.

**Expected:** 2 tickets in the next lottery. **Got:** none, and a failure count of 0, on a ready validator.

**Repeats:** 2 of 2. The control exits with 0.

**Cause:** crates/node/src/node.rs:230 takes `start_time` from the unconfirmed clock. crates/node/src/tickets/session.rs:232 then skips every lottery before that time.
