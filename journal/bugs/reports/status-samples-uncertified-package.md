# `status` reports too few holders on a healthy network, because of an uncertified package

**Kind:** wrong answer. **Promise:** a low `fewest_holders` means that "disks were lost, or holders are down", and that all maintenance must stop (docs/operator-guide.md).

**Trigger:** a package is guaranteed while nine of twelve validators are down, and gets no receipt. All return with their disks.

**Expected:** `fewest_holders` is 12.

**Got:** it is 3 in 8 or 9 of 40 runs, depending on which validator supplies the sample.

**Repeats:** 2 of 2. The control, the same outage without that package, passes.

**Cause:** `sample_holder_counts` samples one validator's guarantees, whether or not a quorum has excluded them (crates/client/src/listing.rs:206-211).
