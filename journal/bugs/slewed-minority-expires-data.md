# Slewed clocks on a minority deleted data early

An independent tester of custody found it, with `custody/slewed_minority_expires_data`. Four of nine clocks ran 8.3% fast, and all validators deleted a package before its retention ended.

**Cause.** Slewing also moves the monotonic clock, so those validators stated their error as a floor, which the others adopted.

**Fix.** Deletion needs running time by `CLOCK_MONOTONIC_RAW`, less 0.1%: see `bugs/shared-clock-error-deletes-data.md`. The network can still adopt the offset, because floors that are ahead on more than a third look like the survivors of a signing quorum. Advancing floors by the raw clock was rejected: at 50 ppm they drift 500 ms apart in three hours.

**Test.** `slewing_does_not_shorten_retention_and_disk_use_returns_to_normal`.
