# A restore under a newer index is called whole while thousands of shards are missing

**Kind:** wrong answer. **Promise:** a validator that starts on a backup "is whole again when `status` no longer lists it in `incomplete_validators`" (docs/operator-guide.md).

**Trigger:** a snapshot is copied over the data directory, as `cp -a`, `tar x` or `rsync` without `--delete` do. The section becomes shorter, and an index run that was written after the snapshot remains. The script takes about 150 s, because a run needs about 4,096 entries.

**Expected:** the validator is incomplete until it has restored the later shards.

**Got:** it is whole after restoring at most 0.5 MB, and restores 10 to 15 MB more in the next 30 s. In one run, `receipt` failed meanwhile with one other validator down.

**Repeats:** 3 of 4: 1 of 2 with the saved position of the scrub, and 2 of 2 without it, as in the script. The control, which removes the directory first, restored nothing after it was whole. Those runs also restarted validator 1 during the 30 s.

**Cause:** `load_runs` checks that a run names each existing section, but not that the section still has the run's entries (crates/store/src/index/maintenance.rs:76-80). The inventory counts from the index alone, so only the scrub finds the loss. At full load its cycle takes 15 days.

**Elsewhere (read, not run):** a backup that copies `sections` before `index` gives the same state. CE 232 and CE 235 answer from the index too (crates/node/src/reads/handover.rs:40,52), which affects `is_certified` and `replaced_may_stop`. `DamageSet` forgets entries beyond 16,384 (crates/store/src/store/damage.rs:33).
