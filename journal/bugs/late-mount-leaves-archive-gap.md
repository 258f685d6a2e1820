# A writer whose store is mounted late records packages that the store lacks

An independent tester of the connectors found it (A1). The writer started before its volume was mounted, copied one package below the mount point, and then overwrote the volume's progress. Nothing reported the gap.

**Cause.** The writer read the progress only at its start. Two writers also overwrote each other's lists of gaps.

**Fix.** Before each write of the progress, and at each head, the writer reads the stored progress, and reads one byte of each object that it has put since. If an object is missing, the batch's results are discarded. If the progress has changed, the writer continues from the stored one, and applies its own changes to the pending and lost events (`archive/progress.rs`). The store can still change between that comparison and the write, so a missing last record makes the last 48 events pending.

**Options that failed, on paper.** Comparing the progress alone misses a mount during a batch if both stores have the same progress. Adopting the stored progress without a merge loses a verification that runs beside another writer. A conditional put is not in `ArchiveStore`, and not every S3 server has one.

**Cost.** One small read for each put, and two reads for each core and head. Not measured in time.

**Not covered.** A store that loses old objects but keeps its progress and last record needs `--verify`. A `--verify` that has started on the wrong store does not start again on the right one.

**Tests.** `store_that_is_replaced_before_any_write_gets_every_package` replaces the store before each put in turn. Also `writer_keeps_the_gap_that_another_has_found`, and `archive/test_late_mount_leaves_silent_archive_gap.py`.
