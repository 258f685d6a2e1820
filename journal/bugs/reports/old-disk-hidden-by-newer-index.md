# A newer index run hides the intact shards of an old disk that is copied back

**Kind:** stored data is unreadable. A variant of `storage/test_restore_over_newer_index.py` and `storage/test_restored_sections_deleted.py`. **Promise:** the index "can always be rebuilt from the sections", and damage loses only the affected entries (docs/storage.md).

**Trigger:** a validator runs on a backup until it has written one index run. Its old disk then returns, and is copied over the data directory, as `cp -a`, `tar x` or `rsync` without `--delete` do. Moving only the sections back has the same effect on the run. The script takes about 150 s.

**Expected:** the validator serves every shard of the old disk.

**Got:** it serves none in the range that the run covers: 5 or 6 of 12. If those are needed to reach R, the packages stay unreadable until somebody deletes `index`.

**Repeats:** 2 of 2. The control, which deletes `index`, serves all 12.

**Cause:** a restored directory reuses the section numbers that followed its backup, with the same salt. `Run::matches_sections` compares only the salt and a minimum length (crates/store/src/index/run.rs:99-107), so it accepts a run of another file with that number. The run's footer also supplies the counts for `has_lost_records`.

**Elsewhere (read, not run):** the run's own entries count as held until the scrub reaches them, so the validator can be called whole. The section expires by the run's highest anchor. A section that is replaced by a longer copy of itself keeps its additional entries hidden in the same way.
