# `status` hid an unreadable package

An independent tester of the operator's procedures found it, with `status/test_status_hides_unrecoverable_package.py`. Four of six disks went back to backups that lacked one certified package. `fetch` failed, while `status` showed 6 holders and no fault.

**Cause.** An unrecoverable shard leaves `incomplete_slots`, so the search for the weakest package had no range. The monitor sampled the oldest page of the whole history, which misses a later loss.

**Fix.** A validator names its 16 newest unrecoverable packages over CE 243. `status` and the monitor count the holders of those that most validators name. If a validator with unrecoverable shards runs an earlier release, both sample the retained slots instead.

**Test.** `unrecoverable_package_is_found_among_complete_ones`.

**Cost.** One request to each validator that has unrecoverable shards. Every free stream kind had been used before. Release 0.3.0 used 243 with a request body, so it refuses the empty one.

**Rejected.** Adding those slots to `incomplete_slots` needs no new stream, but the authority would then defer every replacement until the lost package expires.
