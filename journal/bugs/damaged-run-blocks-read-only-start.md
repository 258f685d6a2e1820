# A damaged index run prevented a start on a read-only disk

An independent tester of the operator's tools found it with `storage/test_damaged_run_blocks_read_only_start.py`. The validator exited with an I/O error, and served none of its intact shards.

**Cause.** Rebuilding a range of the index had to write a run. For the same reason, a full disk did not start with a lost index, and a damaged page on such a disk failed its lookups until the disk was writable.

**Fix.** A rebuilt run that the disk refuses is built in memory, in the same format, so lookups are unchanged. `maintain` writes it once the disk accepts it. A restart before that scans its range again.

**Tests.** `a_lost_index_is_rebuilt_in_memory_until_the_disk_is_writable`, `a_damaged_index_page_is_rebuilt_on_a_read_only_disk` and `an_index_beyond_the_memory_limit_needs_a_writable_disk`.

**Cost and limits.** About 130 bytes of memory per rebuilt entry, outside the memory budgets, while the disk fails. The total is bounded by `max_run_records`, which is 25 million entries or 3.3 GB, so any one run fits. A larger loss still fails the start with the disk's error. Runs in memory are not merged, so a lookup reads more of them. That was not measured.
