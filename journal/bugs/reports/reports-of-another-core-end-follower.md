# Undecided reports of another core end a resumed follower

- **Kind:** a follower ends with a false `ExpiredCursor`, without any liar. Nothing is lost, and the error's cursor continues.
- **Promise:** a cursor expires only if it, or a package that it waits for, has left retention (docs/builder-guide.md).
- **Trigger:** one of six validators stays down after an outage, which has left six reports of core 0 undecided. A follower of core 1 resumes 20 or 5 slots before its cursor expires.

**Got:** Python ends in both cases when those reports expire, and Rust with five slots left. Each has returned its package.

**Repeats:** 3 of 3 runs with five slots left, and 2 of 3 with 20. The control, without those reports, passes. At 7ffcbd2, Rust has it too. Python there passed 2 of 2 runs with five slots left, and 1 of 2 with 20.

**Cause, from reading:** seals list unsure reports of any core, and they stay undecided in the cursor until a lookup shows their core. Python's `_drop_unselected` looks up one per pass, and each pass waits for the validator that is down. Rust looks them up in its next complete poll, which checks the expiry first.
