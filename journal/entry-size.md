# The bytes and the index of 1.65 billion small entries

## Problem
The second target stores 680 entries per second, in commits of one to five. The guide charged 6 KB for each beside its shard, which is 9.9 TB over 28 days. On 256 machines, validators wrote 8.6 KB per shard of 2.7 KB, with 2.6 shards per sync. The goal was 2 KB in all, with no further wait.

All figures are from one shared host, whose disk took 0.2 to 4 ms per sync, depending on its other users.

## Where the bytes were
`docs/performance.md` has the table: 1,760 bytes at 1,023 validators, of which the guarantee and the proof are 980, the ledger's events 268, and the index and the expired roots about 300. The rest was [each commit's padding](bugs/torn-block-damages-acknowledged-data.md): 2,048 bytes per commit on average, and up to 4,095. The 6 KB were a bound, not a mean. So only the padding had to go.

| Entries of 3,021 bytes, per commit | Padding per entry, before | After |
|---|---|---|
| 1 | 1,074 | 3 |
| 1 to 5 | 519 | 1 |
| 1 to 60 | 62 | 32 |

## Sharing a block without risking it
A commit that shares a block with acknowledged bytes can destroy them, unless they also exist outside the blocks that it writes. One contiguous write cannot do that, because the next one may cover any copy that follows it. A probe in C compared the designs, with commits of 4 to 16 KB. They ran alternately, in four runs of 1,200 commits each. The wall times were all noise.

| Design | CPU µs per commit |
|---|---|
| Padded, as before | 55, 74, 63, 49 |
| **Packed, with two tail copies in the same file** | 57, 79, 64, 47 |
| The same, with the zeros ahead written directly | 64, 84, 71, 55 |
| The same, with direct writes only | 66, 83, 66, 48 |
| A circular log with `O_DIRECT` and `O_DSYNC`, and the section in pieces of 256 KiB | 48, 61, 50, 39 |

The logs already had tail copies, and 0.3.0 skips them as damage, so they need no new format version. They cost one more `pwrite`, but no further sync. An append whose padding is at most 1/32 of it is padded instead, and so is a direct one, whose copy would follow it as a second wait.

The circular log has one system call in place of three, and would save about 14 µs per commit. It was not built: a section would no longer be complete by itself, which every restore, backup and rollback relies on.

**Recovery reads through the copies** (`restored_file.rs`). Writing the block back was my first plan. But the older copy's block may hold later records behind a temporary read error, and the disk may be read-only. The block is written back only if it is readable and has no later record, for the sake of a rollback.

## Faults on the way
- **The copy of a failed append** would have replaced the bytes of a later, padded one. A trim erases it.
- **An old fault**, which the random crash test found once its operations shifted: a section whose only append had failed counts as expired. If its removal failed too, a later start indexed the torn records as held. Expiry now truncates first.
- **An unreadable last block** made logs skip ahead. A review showed that a section would then keep its failed batch. The block is now written again from memory, and the skip is gone.
- **A kill during a write** leaves a prefix of the batch, which a start logged as damage. It was never a loss, and is now only a missing shard.
- A start heals damage in a section's last block, so fault injection has to destroy the copies too (`invert_section_byte`).

The crash tests now run each fault at each step with torn blocks too, and so do the 220 random sequences.

## CPU time
Microseconds per entry in the store's benchmark, alternately. Empty cells hit the timeout on the saturated disk.

| Entries per commit | Before | Packed | Also without index reads and `memcmp` |
|---|---|---|---|
| 1 | 93, 91, 84 | 88, 91, 99 | 98, 75, 116 |
| 1 to 5 | 36, 30 | 32 | 37, 34 |
| 1 to 340 | 6.7, 6.9, 6.8 | 6.7, 6.8, 6.3 | 6.2, 5.7, 5.8 |

The store's own part fell by about 1 µs, and the 0.8 reads per entry of the duplicate check are gone. The two changes were not timed separately. **Small commits gained nothing**, because the kernel's 50 to 80 µs per sync are nearly all of their cost. In two earlier, quieter pairs of runs, packing gave 33 and 21 against 31 and 25, and added about 30 µs to the median append in one of them. Only fewer commits or the circular log can lower that.

## What did not scale
| Part | At 1.65 billion entries | Change |
|---|---|---|
| Runs of at most 25 million entries | A replay of the merge rule gives 88 to 238 runs, and each lookup reads all | Runs of up to 400 million: 17 to 25 |
| A merge in one call | Minutes without expiry, repair or a scrub | Steps of a million rows, smallest merge first |
| Finding a shard | Every run, also for a shard of this slot | Newest run first, until the first match |
| Naming a lost head, also at a start | All slot rows of the run: 16 GB | Only the section's anchor slots |
| The search for backfilled sections after a start | All expired rows of the oldest run | A few hundred slots per call |

Bloom filters would take 8 GB. Larger runs have a price: a damaged one is rebuilt from a fifth of the disk, the largest merge needs 44 GB of free space, and expired rows are up to a fifth of the index.

## Not done
- Nothing larger than 30 million entries ran, and no whole validator ran on a long history.
- An audit of an expired parent reads about 400 files of expired roots (computed).
- A head repeats three hashes of its guarantee, which also has 128 zeros. Omitting them saves about 220 bytes, but ends rollbacks.
