# A current validator that is about to be replaced cannot fetch tickets

**Kind:** incomplete pool. **Promise:** "Validators then fetch the tickets that they lack" (docs/tickets.md).

**Trigger:** it restarts on an empty disk at 85% of the window.

**Expected:** a complete pool. **Got:** it lacks 8 of 8 tickets that count as delivered to all.

**Repeats:** 2 of 2. The control exits with 0.

**Cause:** crates/node/src/tickets/mod.rs:170 serves only members of the next epoch. Penalties are by member index too.
