# A restart on a full disk excluded a certified package

An independent tester of custody found it (`custody/restart_on_full_disk_hides_package`): the package became `Expired`, and left `list` for good.

**Cause:** the last batch is indexed only after it has been rewritten. Until then the seal of its closed slot lacked the report, which states an exclusion, and the digest cache kept that.

**Fix:** until `Store::is_recovered`, a validator refuses seals and shard checks, runs no round, calls no key unknown and no listing synced. No digest is cached meanwhile. Listing such reports as unsure is unsafe: `model_detects_an_unreadable_report_that_is_stated_as_unsure`.

**Test:** `restart_on_full_disks_denies_no_certified_package`.

**Cost:** such a validator counts as down for final answers until its disk accepts writes.

**What remains:** the last batch is unreadable until then, so the script still fails at its `fetch`, which is refused. Its other answers are right.
