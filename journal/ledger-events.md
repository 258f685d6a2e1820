# The ledger's history of events

## The problem

The state keeps only the peaks of each core's tree of events. Followers, proofs, `Expired`, listings and the assurance rule need the events themselves, for two retention periods. At the second target that is 680 events per second over 341 cores, and 3.3 billion in all. They arrive by block, two per core, and are read by core. A validator can lack any range, after a snapshot, a full disk or damage, and must then answer "unknown".

## Options

Only the last one was built. The figures of the others are calculated.

| Option | Why not |
|---|---|
| One file per core | 341 open files and dirty pages for each block, or 349,000 files on a host with 1,023 validators |
| A log in block order | A core's range costs one read for every two events, and its index has a row for each |
| One sparse file, addressed by core and index | The writes are random, and cores with different rates share no time at which a file expires |
| Sorted runs with merges, as in the shard index | Each event is written about three times, and a merge needs free space |
| An embedded database | The simulation's file system and its faults could not run below most of them, and a B-tree writes a page for each core and block |
| **Chunks of one core in shared files** | Chosen |

## The design

**A chunk carries its own inner nodes.** It has up to 64 consecutive events of one core, and the peaks of the tree before them. Those peaks are the left half of every audit path in the chunk. Any complete subtree follows from the chunk that has its last leaf. So there is no second store of inner nodes that could disagree with the first, and a proof needs no earlier event. It reads one later chunk for each level. Storing every node would cost 32 bytes per event, and the peaks cost about 5.

**One proof type serves ranges and consistency.** A range proof is a chunk and the roots of the complete subtrees after it. The peaks before the range give the root of the earlier tree, which a follower compares with its cursor. A single event has plain RFC 6962 audit paths in place of that, to its core's root and then to `events_root`, so a contract needs one loop.

**Files.** Events wait in memory until there are 16,384, or for ten slots. One write and one `fdatasync` then append all cores' chunks, off the ledger's path. After 65,536 chunks a file gets an index, and memory keeps one row for each of its cores. A full history has about 1,050 files and 360,000 such rows, or an estimated 25 MB. Fetched events go to files of their own, so that they do not outlive their time beside new ones.

**The index has no times.** Height, time and `closed_end` never fall within a core, so one search with a predicate serves all three. It starts at the end, where most queries are. Across a gap it returns bounds, and the answer is known only if they meet.

**An entry's outcome.** Its events lie between the start of its slot and the slot's closure. Only an undecided entry can have one later, up to a retention period later. Each index row has the range of its anchor slots, so that scan reads only chunks with late decisions.

**A gap is filled from its end.** The peaks there are known, from the next chunk or the head, and verify any range that precedes them. A peer sends a plain chunk, and needs neither the same head nor later events. The fetch takes up to 8,192 events per 100 ms, so a whole history takes at least 11 hours, newest first.

## Wrong first guesses

- **"Lost events are fetched again from peers, so they need no sync."** A power loss of all validators takes the same unflushed events from each, and a checkpoint has by then discarded their blocks. Nobody could then prove most earlier events either. A sync before each checkpoint would fix that, but not on a full disk. Each checkpoint now has a copy of the unflushed events, which costs no sync. If that does not fit, it is written without them. Without the copy, `power_loss_of_all_validators_loses_no_event` fails.
- **"Expiry only removes files."** To show that a slot has no event, a validator needs the event before that slot. An idle core's is arbitrarily old. Before a file is removed, each core's last expired event is therefore copied to the newest file. The previous event's height and time in every event would also do, for 16 more bytes each.
- **"An index always names the same event."** After a fork, a snapshot can move a validator to the other branch, whose events have the same indices. The validator notices that when a tree shrinks or changes at the same size, or when a filled gap does not join the events before it. It then discards all events and fetches them again. Until the gap is filled, it may answer from the old branch.

## Measurements

One busy host, with a load average of 220 to 340 on 32 cores, so the times are noisy. The build is the dev profile, the page cache is warm, and each range is that of four runs of 15,000 blocks on 341 cores. Proof times include verification, and every answer is checked.

```sh
cargo run -p coreguard-node --example event_store -- /tmp/events 15000 680
```

| | 680 events per block | 57 events per block |
|---|---|---|
| Bytes on disk per event of 127 | 133.7 | 153.2 |
| Time per event on the ledger's path | 1.1 to 1.2 µs | 1.8 to 2.0 µs |
| Time per event in the flush, with its sync | 0.6 to 5.2 µs | 1.2 to 2.2 µs |
| Peak memory of the process | 21 to 22 MB | 16 to 17 MB |
| Opening | 53 to 79 ms | 36 to 76 ms |
| Proof of one event | 935 bytes, 0.8 to 1.0 ms | 830 bytes, 0.3 to 0.5 ms |
| Proof of 100 events | 0.7 ms | 0.4 to 0.5 ms |
| First index at a height | 0.7 ms | 0.1 to 0.2 ms |
| Outcome of an entry | 0.9 to 1.1 ms | 0.3 to 0.5 ms |

The larger run has 10 million events, which is 0.3% of a full history. A full one would take about 450 GB, and its proofs would have eight more hashes.

## Limits

- No scrub reads the events, so damage is found only by a query or by a peer's request.
- A gap also hides some proofs of earlier events, because their audit paths cover it. Their other queries work.
- While the disk refuses writes, memory keeps 131,072 events beyond the refused batch. The validator then [helps to decide nothing](bugs/full-disks-lose-events.md).

## The checkpointed log

The ledger's own log must be written on a full disk, because only a running ledger frees space. It has two preallocated files, and each checkpoint overwrites the older one. Each append takes whole blocks, so a torn block never has an acknowledged item. A generation number alone does not identify a file's current content: after damage, a restart reuses that number, and old batches would continue the new log. Each batch therefore names the random ID of the one before it. At a start, both files are synced and evicted from the page cache before they are read, or a checkpoint whose sync had failed would free the file of the only durable one.
