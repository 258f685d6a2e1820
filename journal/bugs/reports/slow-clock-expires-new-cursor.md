# A new follower with a slow clock saves an expired cursor, and returns no retained package

- **Kind:** wrong answer (false `ExpiredCursor`), which persists after the clock is corrected.
- **Promise:** "A follower returns each certified package once: the retained ones by anchor slot", with "a clock that is at most 500 ms ahead" (docs/builder-guide.md). "A validator or client that finds more than a third of the floors ahead follows them" (docs/architecture.md, "Time").
- **Trigger:** the network is older than its retention, and `follow --cursor FILE` first starts on a host whose clock is 8 h behind, as after a time zone error. Slots last 6 s. No validator is faulty.

**Expected:** the retained package.

**Got:** no package, and exit status 1 with "the cursor is at anchor slot 6488, but retention starts at slot 7192, so packages may have expired unseen". The cursor is saved, so a run with a correct clock fails in the same way.

**Repeats:** 2 of 2 runs. The control, with a correct clock, returns the package.

**Cause:** `run_complete_poll` computes `start` from the local clock (crates/client/src/follow/mod.rs:172), before `sync_clock`. It repeats the poll if `start` was too late (line 196), but not if it was too early. The boundary moves to the end of that scope, which is before the oldest retained slot, and sets `has_advanced`. The next poll fails at line 193.

The clock error must exceed one scope. That is 4,096 slots for one core, and by reading 48 slots, or 5 minutes, for 341 cores.

**Elsewhere:** by reading, a correct clock has the same effect on a network whose time has stayed ahead. Python calls `sync_clock` before it chooses the scope.
