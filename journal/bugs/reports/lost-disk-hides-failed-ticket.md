# A sender that lost its disk never learns that its ticket is in no pool

**Kind:** silent loss. **Promise:** A ticket reaches every reachable validator, "or its sender is told that it failed" (docs/guarantees.md).

**Trigger:** a sender and its proxy crash before the window, and the sender restarts after it on an empty disk.

**Expected:** `SenderDown`. **Got:** 0 pools, no outcome, and a failure count of 0.

**Repeats:** 2 of 2. The control exits with 0.

**Cause:** crates/node/src/tickets/session.rs:232 skips a lottery if the process started after the on-time limit. Ticket IDs follow from the key and the entropy, so the sender could look for them in its pool.
