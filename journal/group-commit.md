# The cost of storing a shard

## Problem
At the full target a validator spent 309 ms of CPU per slot on 340 shards of 77 KB, 128 ms of it in the kernel,
and made 293 flushes. Shards arrive about 3 ms apart and a flush takes about 1 ms, so waiting for the previous
flush grouped almost nothing. The targets were half the CPU time and 60 flushes.

The roofline on Zen 5 is about 50 ms: 340 times 65 µs of tree hashing, 10 µs for the bundle shard in SIMD
lanes, 30 µs of signatures and 20 µs for one copy, plus 40 flushes of 0.3 ms.

## How to write
A probe appended to files and called `fdatasync` after each write. The methods ran alternately on an idle
32-core virtual machine. Cells are the milliseconds until all writers had finished, and each writer's CPU time.

| | 6 writers, 8.9 MB once (5 runs) | 24 writers, 4 x 2.9 MB (3 runs) | 8 writers, 24 x 550 KB (3 runs) |
|---|---|---|---|
| Page cache | 41-59; 30-33 | 121-153; 31-55 | 66-75; 10-11 |
| **Direct** | 12-14; 0.6 | 67-74; 1.1 | 49-73; 4.4-6.6 |
| From huge pages | 11-14; 0.3 | 67-77; 1.0 | 50-56; 4.4-5.2 |
| Also after `fallocate` | 12-14; 0.2 | 67-76; 0.8 | 51-60; 3.2-3.6 |
| Also over written blocks | 10-13; 0.2 | 57-66; 0.7 | 43-44; 2.3-2.8 |

Direct I/O wins by itself. Huge pages and `fallocate` add too little to keep, and overwriting needs every byte
written twice. `store.md` found no gain because its records had 1 KB; those still use the page cache.

The format is unchanged, because a section may already end in zeros. A direct append repeats the last partial
4 KiB block and pads its own. One copy remains, 6.5 ms per slot: checksums lie between the blocks, and the buffer
must be aligned. The cost is that the first read of a fresh shard goes to the disk. Lookups of guarantees are on
the path of every import, so 8 MiB of recent heads stay in memory. The scrub reads directly too, since it
otherwise grew the page cache by up to 48 MB per slot.

## When to commit
`target.toml --sample-groups 1 --mtu 8900` on a shared host, one run each, per validator and slot. The first
two rows are 8 slots. The last is 26 slots, and also has early shards.

| | Assurer and disk, CPU ms | Flushes | Mean time to an assurance, ms |
|---|---|---|---|
| `4658bd1` | 337 | 235 | 16 |
| Direct I/O, faster trees, and commits 30 ms apart | 126 | 48 | 39 |
| **Commit at ten shards or after 60 ms** | 132 | 45 | 45 |

The three changes of the second row were not timed separately in the product. In the probe on the shared host, one
78 KB append took 0.57 ms of CPU through the page cache and 0.38 ms directly, and one of 550 KB took 0.77 and
0.36 ms. Batching is thus the larger part.

The wait is a real cost: 25 to 30 ms per receipt, against 200 ms of a CPU that refine shares. On 128 machines the
30 ms rule took 152 ms and still made 86 flushes, because shards there arrive over a longer time. The count
bounds the flushes however the arrivals are spread. It was measured only in the sample.

Networks below 300 validators never wait, nor do the first three commits after an idle period.

## Overlapping hashing with the write
A shard of 512 KiB or more is verified in its own job before it joins the queue. With several CPUs, an early
bundle shard is hashed while its package is still being refined. At six validators that sequential hash is most of
the 7 ms that verifying a shard takes.

Two concurrent commits were rejected on paper: on a slow disk a shard would wait for three flushes instead of two.

## Certificates
A batch of 128 or more signatures is split over the CPUs. This was not timed by itself. On one CPU a certificate
costs what it did; decompressing points in SIMD lanes is untried.

## Small shards at a low rate
In `repair-full-count` on 32 machines, 57 shards per second reached each validator. A shard waited until 10 ms after the last commit began, so it cost 0.75 syncs and 0.95 ms of CPU time, against 0.40 ms at 680 per second.

A sample at that rate (af91460f, one group, a busy host) counted these per shard: 5.4 context switches, 3.5 `epoll_wait`, 1.9 `recvmmsg`, 1.7 `write`, 1.5 `futex`, 1.4 `pwrite` and 0.7 `fdatasync`. In its profile the sync had 10% of all CPU time, the writes and the check of the file's path 4%, the guarantors' signatures 5%, signing 4%, and sleeping and waking about 12%. All of those are paid per commit, or fall with its size.

| Option | Verdict |
|---|---|
| Wait 40 ms always | Not built. It delays every receipt by 20 ms or more on machines that are idle. |
| Wait longer as timers get late | It existed. Timers are punctual until the CPUs are saturated, which is too late. |
| Sign on the committing thread | Not built. The reply needs the executor anyway. |
| **Wait ten times the last commit's duration, between 10 and 40 ms** | Chosen. That duration includes the waits for the disk and for a CPU, so only a busy machine waits longer. |

Ten shards still end the wait, so at 680 per second it grows from 10 ms to at most 15. Shards above 12 KiB, and networks below 300 validators, are not affected. `only_slow_commits_are_shared_at_a_low_rate` counts 241 commits of 4 ms for 600 shards, and 600 with the old rule.

| Measured | Before | After |
|---|---|---|
| `cadence-sample --sample-groups 3 --slots 4`, one idle host, three runs in turn: syncs per validator and slot | 592, 595, 591 | 454, 445, 561 |
| CPU ms of the pool `short` in those | 524, 495, 392 | 465, 466, 350 |
| Mean ms from the second signature to the receipt | 252, 247, 241 | 250, 250, 239 |
| `repair-full-count`, slots 0 and 1, one run each on 32 machines: syncs per shard | 0.76 | 0.65 |
| CPU ms per needed shard | 1.01 | 0.89 |

The runs on 32 machines also differ in other changes, and the second had faster disks, so its commits seldom waited longer. **The aim of 0.5 ms is missed.** A validator whose commits take 1 ms still syncs for nearly every shard, and only a wait on idle machines would change that. The sample took 0.27 ms per package beside refine before and 0.25 after on an idle host, and 0.34 in both while the hypervisor withholds 2 to 5%.
