# Refilled disks prolong the delay of deletion after a clock jump

**Kind:** late expiry. **Promise:** STORE-8.

**Trigger:** within a retention period after a shared clock jump, three of six validators get empty disks, one at a time, each after the previous one is whole.

**Got:** those three deleted a package that was submitted after the jump 95 to 98 slots after its expiry, with 150 retention slots. The delay is the time from the jump to the first refill, so disk use under steady load can almost double. With two refills, deletion is on time.

**Repeats:** 3 of 3 runs. The control passes.

**Cause:** an empty disk adopts its peers' offset by CE 228, but not the running time at which it ends. When the original validators drop it, they are fewer than the two thirds that `adopt_retention_time` needs.
