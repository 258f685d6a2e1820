# A validator on a read-only disk did not start

An independent tester of storage found it: `storage/test_read_only_disk_serves_nothing.py`.

**Cause.** Every file was opened for writing, the lock included.

**Fix.** After `EROFS`, a file is opened for reading. Its writes fail as on a full disk, so the validator serves reads, signs nothing and reports a failing disk. A start leaves obsolete runs that it cannot remove. Wrong permissions still stop the start, because the operator must correct them.

**Tests.** `file_of_a_read_only_file_system_is_readable_and_lockable` and `a_read_only_directory_with_an_unfinished_run_serves_its_records`. Only the script mounts a read-only file system.

**Cost.** None. A directory that lacks `lock` or needs its index rebuilt still needs a writable disk.
