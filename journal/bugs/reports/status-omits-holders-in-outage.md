# `status` has no `fewest_holders` when it reaches the recovery threshold

**Kind:** missing alarm. **Promise:** `fewest_holders` is near `recovery_threshold` if "disks were lost, or holders are down" (docs/operator-guide.md).

**Trigger:** three of six validators are down for a few slots.

**Expected:** `fewest_holders` is 3, which equals `recovery_threshold`.

**Got:** `fewest_holders` is `null` and `sampled_package_count` is 0, as in a network without packages. So are they with four or five down.

**Repeats:** 2 of 2. The control, with two down, passes.

**Cause:** `sample_holder_counts` takes pages only from synced validators, and ignores the error if there is none (crates/client/src/listing.rs:206-209, 234). No validator stays synced without two thirds.
