# A successor whose clocksource jumped confirmed shards that it lacked

An independent tester of the store suspected it, and the simulation confirmed it. It has no script.

**Cause.** CE 235 skipped the shards that had expired by the confirmed time, which the monotonic clock extrapolates.

**Fix.** It skips only those that the successor may delete, which also takes running time.

**Test.** `clocksource_jump_confirms_no_handover_of_a_missing_shard`.

**Cost.** A successor must also copy the shards that have expired and are not deletable yet: see `bugs/overtaken-data-not-copied.md`.
