# A failed lookup makes a follower skip a waiting package without an error

**Promise:** `follow` returns each certified package once. It fails with `ExpiredCursor` if a package that was still waiting for its quorum has fallen out of retention (docs/guarantees.md, docs/builder-guide.md).

**Trigger:** A follower stops during an outage, with a certified package among its cursor's undecided reports. It resumes shortly before that package expires: between 8 slots and 16 slots plus 30 s. Another outage starts during its first poll, after the seals have arrived, and lasts until the expiry.

**Got:** 8 of 20 followers, in 2 of 2 runs, never printed the package. They printed a later one, and kept running without an error. The others failed with `ExpiredCursor`, as all 20 do if the outage starts before them.

**Cause:** `restore_undecided` (crates/client/src/follow/mod.rs) returns each position for which `find_known_reports` gives no guarantee, and that function drops its errors. `run_complete_poll` records those positions in `uncertified`, as if two thirds had denied them. `check_expiry` then lets them expire.
