# What a start reads, and a lost index

## Problem

Each start reread every stored guarantee twice: once for the parents that it names, and once to verify it under the current schedule. At 1,023 validators those scans last 7 and 14 days, so a validator that restarts weekly never finished them. The scrub followed the index, whose order is random within a slot, with two reads per entry. A lost index blocked the start for 3 to 11 hours, and that outage then needed repair.

## The two scans

Each saves the set of anchor slots that remain, every 64 slots (`custody/saved_scan.rs`). The set includes the slots that can still gain reports, those of children whose parents are pending, and those with an invalid guarantee. It is saved with the value on which the finished part depends: a hash of the schedule records, or the validator's index and the number of saved parent chunks. A start with another value scans everything.

| Option | Why not |
|---|---|
| One cursor | A restart has two ranges, the new slots and the old rest. Their hull starts again from the top. |
| A cursor by file location | One parent that never arrives would hold it for 65,536 slots. |
| Both checks inside the scrub | No further read, but every cycle would verify all signatures and ask again for parents that do not exist. A small store has a cycle of 64 slots. |

In the simulation, with 200 packages, the 20 slots after a start had 440 reads and now have 40, as many as without a start (`start_does_not_read_the_history_again`).

The cost: a start no longer reads every saved parent, so a damaged page of those files is noticed only when a read meets it. A parent that was given up after 16 attempts is not tried again at the next start.

## The scrub

It reads each section in file order, up to 4 MiB at a time and past the page cache. A scan cannot name an entry whose head is destroyed, so the cursor counts the intact heads. If a section ends short of its count, the rows of the covering runs name the lost entries. That can read 1 GB of index, once per cycle and damaged section. Taking every section's locations from the index would cost that for each section.

## The rebuild

A range that no run covers is a gap. Appends continue behind it, merges never cross it, and its finished runs are its saved progress. Gaps are filled oldest first: newest first would put each small run before a large one, and the merge rule would rewrite the large one every time.

The store itself refuses listings, checkpoints, expiry and lookups without a match until the last gap is closed. Guards in the callers were the first idea, but there are about twenty. One answer came from a cache and needed its own guard: the list of missing shards (CE 239), in which an empty list claims all of them. The comparison with the checkpoint moves to the end of the rebuild.

Scanning several sections at once was not built. It would raise the queue depth on an SSD, but make a hard disk seek for every head.

## Figures

One idle host with a virtual disk, cold page cache, three alternating runs of `benchmark DIR --records N rebuild` and `scrub`.

| Case | Before | After |
|---|---|---|
| Scrub, 100,000 entries of 77 KB: reads per entry | 2.01 | 0.019 |
| The same, entries per second without the rate limit | 5,400 to 6,200 | 15,300 to 17,200 |
| Scrub, 2 million entries of 900 bytes: entries per second | 515,000 to 523,000 | 909,000 to 1,069,000 |
| Rebuild, 77 KB: time until appends, in seconds | 8.3 to 9.7, in proportion to the store | 3.6 to 4.7, for one section and 33,000 entries |
| The same, entries per second | 10,300 to 12,100 | 9,300 to 13,900 |
| Rebuild, 900 bytes: time until appends | 8.0 to 11.7 | 0.7 to 2.2 |
| The same, entries per second | 171,000 to 249,000 | 229,000 to 318,000 |

A wrong guess: one read of 6 KiB for the padding and the next head cut the reads of a rebuild from 1.59 to 1.17 per large entry, but did not change its rate. It helps only small entries.

## Found on the way

- A rebuilt run could be replaced by its damaged predecessor after a power loss, because the removal was not synced.
- The first version loaded and saved both scans at every start, even on an empty disk. Those four jobs shifted the simulation's random latencies, and three tests of timing failed: `two_slow_members_divide_the_packages` (39 of 40 packages), `slow_validators_do_not_block_the_imports_of_another` and `read_behind_a_long_queue_takes_little_more_than_its_transfer_time`. An empty disk now skips that I/O, but those tests still depend on their draws.
