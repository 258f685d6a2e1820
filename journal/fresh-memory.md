# Fresh memory

## Problem
In `scenarios/target.toml`, encoding took 372 to 427 ms against 159 on an idle host, and a pool of shard
buffers had only moved the cost (`shard-buffers.md`). In a profile of a scaled run, the kernel's clearing of
new pages was 36% of the validators' time beside refine.

These virtual machines return free memory to their host, so the first touch of a page costs 4 to 5 ms per MB.
Memory that the guest has just freed is cheap. What counts is therefore *growth*, and a validator grew twice
in every slot: by 27 MB of page cache, for ever, and by 26 MB of package cache, for ten slots.

## Method
Many machines: `target.toml`'s two classes at the same load per validator, without tickets or crashes, with
`--mtu 8900`, on 8-core virtual machines with eight validators each. Figures cover slot 3 onwards, and
latencies exclude the nominal refine time. CPU is that of all validators per package, less three refines.
Groups of machines ran at once and exchanged variants between runs. They differ in speed, and their traffic
goes through tunnels that use their cores.

## Changes
| Commit | Change |
|---|---|
| `4fdc4e9` | The store evicts all but the last 64 MiB of a section from the page cache, just before each write. |
| `e37b943` | mimalloc, which never returns freed memory. |
| `0f45e0b`, `cd30e6f` | After a scatter, a background thread touches as much memory as the package cache grew by. The next package finds it mapped. |
| `2d914d9` | Only blocks of 1 MiB and more come from mimalloc. |

Each change's own gain is the difference from the row with all of them. 54 validators on 7 machines, 10
slots. There were only two runs of each partial variant, so differences under 0.1 s of CPU mean little.
Every row but the first also streams imports (`target-tail.md`).

| | Mean `encoded`, ms | Median receipt, `data` | CPU-s per package | MB resident |
|---|---|---|---|---|
| Before | 225, 253, 177, 231 | 1,271, 1,425, 1,093, 1,317 | 2.24, 2.36, 1.88, 2.26 | 342 |
| **The first three** | 106, 132, 116, 112 | 1,075, 1,134, 1,040, 1,096 | 1.95, 2.00, 1.90, 1.86 | 472 |
| Without eviction | 131, 143 | 1,158, 1,189 | 2.23, 2.19 | 470 |
| Without the background touch | 179, 195 | 1,291, 1,164 | 1.95, 1.92 | 467 |
| With mimalloc's default purging | 152, 153 | 1,261, 1,157 | 2.04, 2.05 | 352 |
| With transparent huge pages | 135, 124 | 1,137, 1,068 | 1.84, 1.75 | 495 |

Eviction saves 0.3 CPU-seconds per package. Retention saves 0.1, and 35 ms of encoding. The touch saves no
CPU time, but takes 70 ms off the critical path until the cache is full.

**Costs.** A validator at full load holds 70 to 130 MB more. A shard older than 64 MiB of writes is read from
the disk the first time; that latency was not measured.

## What failed
- **Retaining every block.** 1,023 validators on one host took 91 MB each instead of 55 while they caught up in
  `outage.toml`, and the run collapsed, though probably through the disk stall of `overload.md`. Hence `2d914d9`, which loses nothing at full size. With 111
  validators on 14 machines, two runs each: `encoded` 104 and 97 ms against 111 and 114, 1.83 and 1.81
  CPU-s against 1.91 and 1.82, and 496 MB against 539.
- **Tuning glibc alone** (`mmap_max=0`, no trimming, one arena). One run: median `encoded` 231 ms against 233.
  The caches still grew.
- **A long purge delay.** mimalloc's source shows that the delay is a period at which all free memory goes,
  however recently it was used. One slot in every period would pay, and those slots would set the p99.
- **Huge pages** may save 0.1 CPU-seconds, but showed no gain in latency and cost memory. They stay off.
- **Touching only while the next package fits the cache.** The package that overflowed it then encoded in
  255 ms instead of 120. `cd30e6f` follows the cache's peak instead.

## Roofline: CPU time per maximum package
For 1,023 validators, beside refine, on Zen 5.

| Work | Count | Unit cost | Source | CPU-s |
|---|---|---|---|---|
| Encode | 3 | 130 ms | Fastest run in `runs-up-to-6912f48.md` | 0.39 |
| Verify the bundle | 3 | 13 ms | Mean `verified` stage | 0.04 |
| Verify a shard | 1,023 | 186 µs | `runs-up-to-6912f48.md` | 0.19 |
| Check a guarantee and sign | 1,023 | 70 µs | Estimate | 0.07 |
| Store a shard | 1,023 | 70 µs | `store.md` | 0.07 |
| QUIC, both ends | 0.12 GB | 1.4 s per GB | `runs-up-to-6912f48.md`, MTU 8,900 on loopback | 0.17 |
| **Sum** | | | | **0.93** |

The target of 1.5 is above that, but these machines do not reach it: 111 validators use 1.7 to 1.9. One
machine's profile, taken while the cache was still filling, splits its 2.05 as follows.

| Threads | CPU-s | Mostly |
|---|---|---|
| Executor | 0.90 | Five times the loopback cost per byte: checksums and segmentation in software, copies, wake-ups and the link emulator. AES-GCM is 0.04. |
| Encoding | 0.46 | Blake2b |
| Proofs and disk | 0.38 | Blake2b |
| Background | 0.31 | First touches, which end when the cache is full |

The tunnel uses a further 0.7 outside the validators. At 1,023 validators there are nine times as many
shards, each with its own stream, signatures and share of an fsync. `target.toml` also includes a lottery:
a million ring-proof checks of about 4 ms are 0.45 CPU-seconds for each of its 8,840 packages.

Not tried: another AES-GCM implementation (2% of the total), direct I/O, and removing the remaining copies (under a tenth).

## A first-fit arena in place of mimalloc
On real machines, encoding after refine still took 90 to 250 ms in the first twelve slots and 35 ms afterwards.
Touching as much as the cache had grown was not enough: mimalloc did not always give the next package the memory
that had been touched.

Large blocks now come from one mapping, at the lowest address where they fit (`linked_list_allocator`). Any
free block that is large enough then serves the next package. A third of a slot after signing, a background thread
allocates, touches and frees one block of four times the package, and as much again while the cache has room.

`target.toml --sample-groups 1 --mtu 8900` on a shared host, one run each, with page faults counted per thread:

| | mimalloc | First fit |
|---|---|---|
| First touches by refine and encoding, first package | 77 MB | 77 MB |
| The same, next ten packages together | 165 to 180 MB | 0 |
| Resident before the crash | 558 MB | 521 to 571 MB |
| Peak mean memory, after the crash | 1,007 MB | 877 MB |

The sampled group inherits a dead core's backlog, which few groups do. With mimalloc, the full network's peak mean
was 715 MB. The cost is that a validator that computes one maximum package grows to 320 MB instead of 177.
Huge pages were tried again, and changed the specifier by 1%.
