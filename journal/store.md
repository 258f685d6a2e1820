# The store: sections and sorted runs

## Problem
One design has to serve three loads:

- 1,023 stores on one disk, each making 340 records of 1 KB durable per slot in batches of 1-10. The disk's sync rate is the limit.
- One store with 137 million records of 77 KB, found by four different hashes, with bounded memory and start-up time.
- Reads of 12 bytes out of a record of up to several MB, with a checksum.

All figures are from one shared 32-core host with compilers running beside the benchmark. Alternatives ran alternately, three
times each; ranges cover all three. The harness is in commit a0bed6d, "Compare the store with fjall, redb and raw files".

## Which engine
Every engine stored the same records under five keys and synced each batch. fjall 3.1 and redb 5.0 each had a 2 MiB cache, to approach the
4 MB that a store may use. fjall had one worker and 1 MiB memtables, except at 77 KB (64 MiB, with key-value separation). Neither was tuned further.
"Written" is the device's own counter, so it includes a little of the host's other traffic.

| 128 stores, 1,360 records of 1 KB, batches of 1-10 | Records/s | CPU per record | Append p99 | MiB per store | Written, MB |
|---|---|---|---|---|---|
| Sections and sorted runs | 124,000-133,000 | 36-49 µs | 11-16 ms | 0.6 | 510-523 |
| fjall | 80,000-89,000 | 71-83 µs | 26-27 ms | 2.5 | 621-635 |
| redb | 10,600-11,000 | 1.0-1.4 ms | 105-132 ms | 2.1 | 3,020-3,045 |

| One store, 6,800 records of 77 KB | Records/s | CPU per record | 12-byte read p99 | Peak MiB | Written, MB |
|---|---|---|---|---|---|
| Sections and sorted runs | 6,200-9,400 | 56-81 µs | 10-13 µs | 7 | 512-515 |
| fjall | 3,200-4,200 | 195-245 µs | 74-78 µs | 139 | 950 |
| redb | 2,100-2,500 | 247-270 µs | 92-116 µs | 8 | 1,006-1,007 |

| One store, 500,000 records of 1 KB, batches of 1-680 | Records/s | CPU per record | Read p99 | Peak MiB | Written, MB |
|---|---|---|---|---|---|
| Sections and sorted runs | 113,000-148,000 | 5-7 µs | 23-29 µs | 7 | 737-767 |
| fjall | 38,000-44,000 | 33-37 µs | 414-574 µs | 125-131 | 1,427-1,483 |
| redb | 7,200-8,200 | 92-109 µs | 63-127 µs | 8 | 7,634-7,698 |
| Sections indexed by redb, 4,096 records per commit | 20,000-22,000 | 36-40 µs | 19-87 µs | 12 | 3,578-3,651 |

- redb alone misses the 58,000 records/s of 1,023 validators by a factor of five. Random keys make a copy-on-write B-tree rewrite about one page per key.
- Batching does not rescue it as an index. At 500,000 records it already wrote five times as much as sorted runs, and expiry would add a random delete per key.
- fjall is fast enough, and the nearest rival. It writes large values twice, returns whole values, and runs its own threads on `std::fs`, so neither fault injection nor simulation can get beneath it.
- redb has the fastest reads while a store fits its cache: p99 3-4 µs against our 5-6 µs in the first workload.

**Choice: sections, indexed by immutable sorted runs.** The index is small because the workload is narrow: rows have a fixed size, nothing is updated,
and data expires in the order that it arrived. A run is named after the range of records that it covers, so there is no manifest, and one rule handles a crash,
a lost file and a damaged file: scan whatever no run covers.

The price is on lookups, which probe every run: 14 at 10 million records, for a cold p99 of 3-10 ms. Bloom filters were not built, because
548 million keys would need about 700 MB of memory, or else a page read of their own. Appends avoid that cost: the duplicate check uses the slot table and skips runs by anchor range.

## The cheapest durable append
256 files, 128 threads, 1,360 records of 1 KB each in batches of 1-10, without any index:

| Method | Syncs/s | CPU per record | Device writes, thousands |
|---|---|---|---|
| Extend the file | 11,900-17,600 | 32-59 µs | 204-211 |
| `fallocate` 4 MiB ahead | 15,300-19,300 | 31-35 µs | 159-171 |
| Zeros 64 KiB ahead | 19,000-20,800 | 26-28 µs | 156-164 |
| **Zeros 256 KiB ahead** | 19,300-23,300 | 26-29 µs | 153-157 |
| The same, one page per write | 17,300-21,100 | 28-31 µs | 153-176 |
| The same, `O_DIRECT` | 19,800-23,100 | 25-32 µs | 145-162 |
| Zeros 1 MiB ahead | 18,000-20,900 | 34-39 µs | 151-174 |
| The whole store, for comparison | 19,400-24,700 | 39-51 µs | 152-158 |

The store is at the disk's sync limit. `O_DIRECT` gained nothing measurable and would send every read of a fresh shard to the disk. Zeros double the bytes written,
so they follow only appends of at most 64 KiB. Because `fallocate` lost, the `File` trait has no such method.

## Wrong guesses
- I designed the prefill to avoid journal commits, then found that this host's ext4 has no journal. The gain above is from metadata writes alone. A journalled file system is unmeasured.
- `/proc/self/io` showed 16 KB written per 1 KB record, which looked like write amplification. The device saw 3 KB. The figure grows with the size of the zero write (155 KB at 1 MiB) and
  vanishes with page-sized writes (2.7 KB) while device traffic stays the same, so it is accounting of large folios.
- 3 MB records cost 9-10 ms of CPU each, and I suspected page faults in the batch buffer. But the same binary took 2.3 ms in a later run, 2.0-2.5 ms with `malloc` trimming off, and a plain
  file took 6-7 ms. It is kernel time that varies with the host, so the copy stayed.

## Decisions that came from failure analysis
- **The last batch is rewritten at start-up.** If a sync fails and the process dies before it truncates, the next process reads valid records from the page cache that no later sync would write.
- **A torn shard is recorded in its head.** Remembering it in memory would let a second restart report a shard that never reached the disk.
- **Frames start with a secret salt.** A builder chooses the bytes of uncoded shards, so a public marker would let it plant a record for the search that follows a torn head.
- **The scrub follows the index.** A scan of the sections cannot name a record whose head is destroyed.
- **Pruning refuses only up to the newest forgotten anchor.** Using the caller's cut-off would let one forward clock jump block signing until that time arrives.
- **The flush threshold varies by 25% with the salt.** All validators store the same records, and would otherwise all merge in the same slot. The gain is unmeasured.

## Do the tests detect anything?
The crash tests inject each of three faults at every write step of a workload, and run 150 random sequences of faults, restarts and power losses. They passed on the first run, so I made eleven
single mutations, mostly by deleting a sync. Nine failed a test. Expiring one slot early, and skipping the truncation after a failed append, did not; each now has a test that fails without it.
