# After a restart on a full disk, a sender shows no pool and no outcome

**Kind:** unavailable answer. **Promise:** A sender learns of `SenderDown` "when it restarts" (docs/tickets.md).

**Trigger:** a sender crashes in the window and restarts on an intact but full disk.

**Expected:** the pool and `SenderDown`. **Got:** `tickets` fails with reason 39, and the failure count is 0.

**Repeats:** 2 of 2. The control exits with 0.

**Cause:** crates/node/src/tickets/session.rs:64 needs `Logs::open` of crates/store/src/log.rs, which rewrites the file. mod.rs:234 also deletes no old pool while one cannot be opened.
