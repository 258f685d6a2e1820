# A refilled disk that became full stayed full

An independent tester of section relocation found it: `expiry/test_full_disk_blocks_relocation.py`. In four of five runs, the validator deleted about 7% of its bytes while its peer deleted 59%.

**Cause.** A relocation needs free space for the copies and for a checkpoint before it frees any.

**Fix.** While writes fail, the store punches holes into the expired shards of each section that is due. The heads stay, so the index and the checkpoint remain true. Reads and the scrub treat those shards as expired, also after a restart. A reserve file was rejected: live pushes would take its space, and a disk that is already full has none.

**Test.** `a_full_disk_frees_the_space_that_a_relocation_needs`.

**Cost and limits.** Damage to an expired shard is no longer reported. Only whole 4 KiB blocks are freed, so with smaller shards, or on a file system without holes, such a section stays until its newest entry expires.
