# Packages with the fewest holders were repaired last

**Found by** an independent tester of durability. Three of 12 validators missed some packages together, and then each missed newer ones alone. The newer ones, with 11 holders, were restored before those with 9.

**Cause.** Only a repairer ordered by holders, among the open requests. A recipient asked for its newest slots first, at its `repair_mbit`, so the repairer had no choice.

**Fix.** A validator with several gaps asks 16 peers for theirs (CE 217), and begins with the gaps that most of them share. It fixes the order of only half a second of shards at a time.

**Cost.** Those 16 requests, every eight slots at 1,023 validators. Liars in the sample can reorder whole gaps, but cannot keep one from its turn.

**Tests.** `older_packages_with_fewer_holders_precede_newer_ones` in the simulation, and `repair/test_fewest_holders_repaired_last.py`. [Repair on saturated machines](../repair-under-load.md) has the other options.
