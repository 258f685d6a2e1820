# A power loss could destroy the end of an acknowledged entry

A review of the specification found it by reading. It has no script, because it needs a device that tears a block.

**Cause.** Batches were packed, so each append rewrote the 4 KiB block that ended the previous one. So did each truncation, and each start rewrote the whole last batch. A device that destroys the block that it is writing when the power fails then damages an assured shard.

**Fix.** Each batch of a section starts at a multiple of 4,096, and truncations end at one. Recovery writes only records that the device lacks or that already fail their checksums. Every release skips the padding as it skips damage, so the format version stays.

**Test.** `a_power_loss_that_destroys_the_written_blocks_loses_nothing_acknowledged`, with `MemoryFileSystem::crash_with_torn_blocks`.

**Cost.** 2 KiB of padding per commit on average. With one commit per package, that is 2.6% of a maximum shard at 1,023 validators, and doubles the size of the smallest entries.

**Logs.** They had the same fault, and stay packed, because an item of 88 bytes would take 4,096 and ticket pools would outgrow their reserve. Each append now also writes its last, partial block to one of two copies at the start of the file, before the same sync, and readers add the items of the intact copies. Earlier releases skip the copies as damage. It costs 16 KiB per log and a second write per append. The test is `a_power_loss_that_destroys_the_written_blocks_loses_no_acknowledged_item`.

**Not changed.** A full disk overwrites the floor and the running time in place, so a torn block takes them back to the last appended value. A directory sync that fails and later succeeds falsely remains an assumption about the file system.
