# Five slow validators can still delay the reply to another by 30 s (open)

It was found in the simulation during the repair of expired roots, when an unrelated read at startup made `slow_validators_do_not_block_the_imports_of_another` fail. That test passes only with some schedules. Without that repair, seeds 1, 7 and 9 got the reply within 62 ms. Seeds 2 to 6 and 8 waited 30 s, and seed 10 got a reset. `slow_validators_do_not_block_imports_with_other_seeds` is the expected failure. It was not tried on real processes.

**Evidence.** The reply gets its memory at once, so the eviction of `bug-faulty-validators-block-imports.md` works. Without the five requests, seeds 1 to 3 take under 50 ms. Starting the reader's endpoint 2 s earlier does not remove the delay.

**Probable cause, from reading only.** Five links fall to 1 Mbit/s together, which `Uplink` takes for a shared bottleneck. `TrafficClass::Critical` is first come, first served, so the five replies use the whole reduced window. Ranking the streams of slow paths last may fix it, and was not tried.
