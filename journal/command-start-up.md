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
