# A lost `index` directory prevented a start on a read-only disk

An independent tester of the fixes for repairs found it with `storage/test_lost_index_directory_blocks_read_only_start.py`. The validator exited with an error that named the directory, and served none of its shards.

**Cause.** `Directory::create_and_lock` had to create each subdirectory, and the store then listed and synced them. The same held for `sections`, `state` and `logs`, and for a full disk.

**Fix.** If a full or read-only disk refuses a subdirectory, `Monitored` treats it as empty, which is what a writable disk would have made it. It creates it durably before its first file. Three cases stay errors:

- A data directory that was deleted meanwhile is not created again, because the pinned paths are checked first.
- A subdirectory that appears with entries, as after a late mount, counts as displaced. Nothing in it is overwritten, the validator exits, and the next start reads it.
- Any other error of the creation, such as that of a dangling symbolic link, fails the start.

**Tests.** The store's `a_lost_subdirectory_is_created_once_the_disk_is_writable` covers all four subdirectories and both errors, and fails without the fix. The three tests after it cover the cases above. With six processes, one validator started on a read-only mount without each subdirectory in turn. It served its shards unless `sections` was the lost one, became ready after a writable remount, and had every shard after a restart.

**Cost and limit.** While a subdirectory is missing, each check of the pinned paths tries to list it. A read-only disk without the `lock` file still does not start, because nothing would exclude a second process once the disk is writable.
