# An expired cursor skips deleted packages without an error

**Promise:** A resumed follower neither repeats nor skips a package, and fails with `ExpiredCursor` if its cursor has fallen out of retention (docs/builder-guide.md).

**Trigger:** A follower is stopped for longer than retention. It resumes while four of six validators state no running time, in either of two cases:

- They have lost `state/running-time`.
- All validators were just upgraded at once from 0.2.0 (`--upgrade BINARY`). The follower starts with them.

**Got:** The CLI and Python both continue from the oldest stored package, without an error. They skipped 5 to 21 certified packages, in 3 of 3 runs of each case. Both fail with `ExpiredCursor` if the file is kept, or if they resume 30 slots after the upgrade, or with the binary of 0.2.0 throughout.

**Cause:** Since 1c1b771, followers expire cursors by the running times (CE 228). `fetch_stored_anchor` (crates/client/src/retention.rs) and `fetch_first_stored_slot` (python/src/coreguard/clock.py) take a missing time, or one that restarted at zero, to mean that every slot is stored. Such a validator deletes nothing further, but has already deleted those slots. Their empty listings then move the cursor.
