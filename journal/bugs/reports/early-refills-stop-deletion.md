# Disks that were refilled in the first retention period delete nothing

**Kind:** late expiry. **Promise:** STORE-8, and `docs/storage.md`: without `state/running-time`, a validator deletes once more than a third have told it their time.

**Trigger:** in a network's first retention period, four of six validators get empty disks, one at a time, each after the previous one is whole. No clock is wrong, and at most one validator is down.

**Got:** those four deleted a package 95 slots after its expiry, with 150 retention slots. The delay is the network's age at the first refill, so disk use under steady load can almost double, on two thirds of the validators at once.

**Repeats:** 2 of 2 runs. The control, with the same steps in an older network, passes.

**Cause:** `RetentionClock::load` gives a new network's validators a mark at time zero, so CE 228 states a time in 1970 for the first retention period, and the refilled disks adopt that. When the two original validators drop the mark, they are fewer than the `required_count` of `adopt_retention_time`.
