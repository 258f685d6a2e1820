# An undecided report ends a Python follower that resumes in its last eight slots

- **Kind:** a follower ends with a false `ExpiredCursorError`. Nothing is lost.
- **Promise:** a cursor that is still retained continues, with a third of the validators down (docs/builder-guide.md).
- **Trigger:** one of six validators is down, and a report of another core is undecided. A follower resumes while its cursor and that report are both in their last eight slots of retention.

**Got:** the follower returns its package, but its cursor stays, and expires five slots later. The error asks for a new cursor, with which later packages can repeat.

**Repeats:** 2 of 2 runs. The control, without that report, passes. So does the code before d71712a8, in 2 of 2.

**Cause:** `Follower._run_pass` (python/src/coreguard/follower.py) reads no seals of the expiring slots, and needs synced pages of two thirds for them. The undecided report makes those unsynced. `list_packages` and Rust read the seals.
