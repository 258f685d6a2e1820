# The store wrote to a directory that it had not opened

An independent tester of field reports found both forms. In `storage/test_late_mount_truncates_sections.py`, a volume that was mounted after the start was overwritten. In `storage/test_deleted_directory_keeps_assuring.py`, shards were assured into unlinked files.

**Cause.** The lock and `identity` were checked once. Later operations used paths or open descriptors.

**Fix.** Each open, rename, removal and listing first compares the inodes of `lock` and of the subdirectories with those of the start. Each sync then checks that its file is still at its path. A new section never replaces a nonempty file. After a mismatch every write fails and the validator exits.

**Rejected.** `openat` alone would keep assuring into the hidden directory, and a link count misses a mount.

**Tests.** The store's `restore::a_volume_that_appears_under_a_running_store_is_left_unchanged` and `no_write_to_a_deleted_file_is_acknowledged`.

**Cost.** One `stat` for each sync, and about six for each other operation. A mount between a check and its operation can still affect that one operation.
