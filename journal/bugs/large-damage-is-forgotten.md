# A validator forgot damage beyond 16,384 entries

An independent tester of durability found it (A7, R6), with `storage/test_large_damage_is_forgotten.py`. With 95% of a section zeroed, the validator repaired 16,384 entries, called itself whole, and refused a third of the sampled shards.

**Cause.** `DamageSet` evicted its oldest entry to bound its memory, and every listing took an entry outside the set for intact.

**Fix.** The set evicts nothing. The scrub, which is what adds a section at once, waits while 262,144 entries await repair. The state file has room for 1.5 million positions. Beyond that, it saves the scrub's cursor at the first section with unsaved damage.

**Test.** `all_of_20_000_destroyed_records_stay_missing_also_after_a_restart` fails on e94e9b63. No test reaches the two larger bounds.

**Cost.** About 100 bytes per damaged entry, and a start verifies each saved one again.
