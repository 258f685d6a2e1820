# A restart on a full disk excluded a certified package

An independent tester of custody found it (`storage/test_restart_on_full_disk_hides_package.py`): the package became `Expired`, and left `list` for good.

**Cause:** the last batch is indexed only after it has been rewritten. Until then the seal of its closed slot lacked the report, which states an exclusion, and the digest cache kept that.

**Fix:** until `Store::is_recovered`, a validator refuses seals and shard checks, runs no round, calls no key unknown and no listing synced. No digest is cached meanwhile. Listing such reports as unsure is unsafe: `model_detects_an_unreadable_report_that_is_stated_as_unsure`.

Recovery then stopped rewriting a batch that the device has. It syncs the section, drops the batch from the page cache, and compares it with a direct read. Only records that differ are written, and those were never acknowledged. Marking torn shards and trimming the section follow the indexing, and only appends wait for them.

**Tests:** the simulation's `restart_on_full_disks_denies_no_certified_package`, and the store's `a_store_on_a_full_disk_opens_serves_and_expires`.

**Cost:** a validator whose syncs fail hides its last batch, and counts as down for final answers, until one succeeds. Nothing else shows that the batch has left the device's cache.
