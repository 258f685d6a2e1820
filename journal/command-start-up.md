# The time of one `fetch` or `submit`

## Problem
`fetch file` of 12 MB took 108 ms on a devnet, and the network was not the cause. `perf stat` showed 87 ms of CPU time and
17,600 page faults, and `perf trace` showed the rest.

| Cause | Cost under `perf trace` | Change |
|---|---|---|
| All of an existing output was read, to check that it is no key file | 20 ms | Its first 4 KiB usually decide. |
| Page faults, since the allocator turns huge pages off for validators | Most of the CPU time | One-shot commands ask for huge pages: 3,700 faults. |
| The first job started eight threads | 7 ms | A client starts threads on demand. |
| The probe of the output's directory was synced | 1.5 ms | It is only created. |
| One package's rows were copied into a matrix | One copy of the data | They are decoded where they are. |

The changes were measured together, not one by one. Six validators on a 32-core VM, medians of seven commands in ms, one run:

| | 6912f48 | With eager thread pools | With these changes |
|---|---|---|---|
| `fetch file`, 12 MB | 108 | 110 | 57 |
| `submit`, 1 KB | 21 | 35 | 20 |
| `submit`, 1 MB | 74 | 78 | 62 |

A devnet's validators also paced their shares and shards as on a 500 Mbit/s link, so `devnet` now sets `link_mbit`. With
that too, three alternating runs gave:

| | 6912f48 | Now | Target |
|---|---|---|---|
| `fetch file`, 12 MB | 110, 109, 106 | 68, 85, 91 | 60, missed |
| `submit`, 1 KB | 18, 18, 19 | 23, 20, 21 | 15, missed |
| `submit`, 1 MB | 70, 72, 69 | 37, 34, 30 | 45 |

Under `perf trace`, the fetch spent 13 ms writing, syncing and renaming its output, and most of the CPU time went into
clearing about 50 MB of fresh memory. The small submission has no single large item: about half of it passes before the first
datagram. Why it is 2 to 5 ms slower than 6912f48 was not found.

## Wrong guesses
- **Reading a cached package from shards is what costs 55 ms.** Decoding is a few percent of the profile. Large reads still
  start with shards.
- **The executor's limit on wake-ups slows a client.** Without it, the fetch took 63 ms and the 1 MB submission 71.

Huge pages are not always quick: in one series, clearing them was 40% of the CPU time, and the fetch took 94 ms.

## A second pass

The suspects for the 2 to 5 ms were the query of the time floor (CE 234) and the PVM worker's constructor. Both were wrong: the floor is
asked for only if the guarantors' clocks are ahead, and the profile does not show the constructor. A trace of `submit` of 1 KB has 3 ms of
loading and relocation, 2.5 ms to create the client, 4 ms for three handshakes and the probes, and then five commits in sequence: the
journal, the signing log, the shard, the receipt and its directory entry. Each of those is a safety rule.

| Change | What it gains by itself |
|---|---|
| The coding tables are built on a thread from the start. The report check built them after the journal's commit. | A fifth of the process's CPU time leaves the end of the path. |
| A builder's key derives only Ed25519, and not Bandersnatch and P-256. | About 1% of the profile |
| A file's buffer has the file's length, and does not grow. | 103 to 99 MB for `submit` of 12 MB |
| Segments are decoded in batches of 192, with no second buffer of the whole size. | 63 to 53 MB for `fetch file`. Decoding 12 MB on one CPU takes 18 ms in place of 20 at 1,023 validators. |
| `submit --program` hashes its input once when it finds the export count. | Not timed |

Three alternating rounds, medians of nine in ms, with six validators. The host had a load average above 100, which made each thread wake-up
and each commit cost several milliseconds, so only the rows' order means anything. The last two columns are builds without LTO.

| | 6912f48 | Before | After |
|---|---|---|---|
| `submit`, 1 KB | 51, 54, 48 | 47, 49, 47 | 44, 48, 42 |
| `submit`, 1 MB | 96, 65, 64 | 68, 65, 67 | 67, 63, 64 |
| `fetch file`, 12 MB | 167, 163, 165 | 154, 96, 107 | 122, 129, 103 |

The fetch shows no gain above the noise. About 40% of its CPU time still clears fresh pages.

Release builds under `chrt --rr 1`, which removes the wake-up delays but not the disk's, at a load average of 76:

| | 6912f48 | Before | After | Target |
|---|---|---|---|---|
| `submit`, 1 KB | 21, 21, 22 | 23, 21, 21 | 21, 20, 19 | 15, missed |
| `submit`, 1 MB | 75, 38, 33 | 32, 36, 34 | 33, 34, 38 | 45 |
| `fetch file`, 12 MB | 123, 136, 125 | 128, 127, 139 | 86, 104, 105 | 60, missed |

Single fetches range from 55 to 198 ms. Three threads that prefault the fetch's 24 MB with `MADV_POPULATE_WRITE` gained nothing (93, 85 and
105 ms against 90, 94 and 102), so that was not kept.

## A third pass

A timeline of one `fetch file` under `perf` had two surprises. The client buffered 10 MB of datagrams before it read the first reply, because Tokio polls the future of
`block_on` only after 61 polls of other tasks, and the network's task wakes itself while datagrams wait. And writing the output took up to 42 ms, nearly all of it to zero new folios of the page cache.

One binary had a switch for each change (commit "Experiment: prefault a fetch's memory, or read large data from the guarantors first"). The variants ran in turn, 11 times each,
against six validators on a shared 32-core host at a load average of 32. Each row includes the kept rows above it.

| `fetch file` of 12 MB, in ms | Fastest | Median | Slowest | Kept |
|---|---|---|---|---|
| Unchanged | 63 | 70 | 80 | |
| The output is written with direct I/O | 57 | 66 | 84 | Yes |
| The command's future alternates with the network's task, without a limit on wake-ups | 44 | 58 | 65 | Yes |
| A thread prefaults 26 MB from the start; or once the guarantee is known | 49; 52 | 60; 57 | 75; 84 | No |
| The guarantors are asked first, in place of the shards | 66 | 78 | 90 | No |

The cost of direct I/O is that the output's first reader goes to the disk.

A fifth of a small submission's CPU time zeroed one huge page for the coding tables, and the main thread's `mmap` calls waited for it. The arena's first 4 MiB now have small pages.
On a tmpfs at a load average of 55, three rounds of 21 gave medians of 21.2, 22.6 and 20.0 ms against 22.7, 23.9 and 22.7. The rest of the profile is flat, and on a disk the six flushes in sequence dominate.

`2f5afbf` against the result, both without LTO, on a disk at load averages of 60 to 100. Cells are the medians of three alternating rounds of 11. Both targets are missed on such a host.

| | Before | After |
|---|---|---|
| `fetch file`, 12 MB | 117, 106, 99 | 92, 90, 82 |
| `submit`, 1 KB | 43, 51, 53 | 49, 41, 49 |
