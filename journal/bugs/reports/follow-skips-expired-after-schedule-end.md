# After the schedule ends, `follow` resumes an expired cursor and skips packages silently

- **Kind:** wrong answer. The fix of `schedule_end_stops_listing` caused it.
- **Promise:** a cursor never skips a package, and an outdated one gives `ExpiredCursor` (docs/builder-guide.md).
- **Trigger:** the authority stops, the schedule ends, and one of six validators is down. A follower resumes from a cursor that has left retention.

**Got:** `follow` printed the third package without the second, which had expired, and kept running. In the control, with all validators up, it prints nothing and fails with the expiry error.

**Cause:** `Follower::run_unconfirmed_poll` (crates/client/src/follow/mod.rs) starts at the oldest slot that the local clock retains, and never compares that with the cursor. Only the complete poll does, which fails earlier with `UnknownEpoch`.

**Elsewhere:** `run_sampled_poll` has the same start, which matters if the host is suspended between two complete polls. Python checks the cursor before each batch.
