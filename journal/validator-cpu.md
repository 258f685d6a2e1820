# A validator's CPU time beside refine and the executor

## Problem
At the full target a validator has one CPU, and its coding, its verification of other cores' shards and its network all need it in the same second.

## Method
Profiles are from `target-internet.toml --sample-groups 1 --mtu 1452` under `perf`, in milliseconds per validator and slot. The host is a shared 32-core
Zen 4 virtual machine, whose speed changes by a third from minute to minute. Variants therefore ran at the same time on different CPUs. Changes to coding
were timed in one process that calls the old and the new crate alternately, and the figure is the median ratio of 11 pairs.

## Profile and roofline
A loop of Blake2b's rounds alone takes 26 to 29 ns per block here, and a loop of as many independent additions 25 to 28. The vector units are thus full,
and only fewer instructions help. With a busy sibling thread the same loop takes 40 to 46.

| Part | Work | Roofline | Before |
|---|---|---|---|
| Trees of the own segment shards | 3.19 million blocks of 1,240 instructions | 82 | 108 to 142 |
| Hashes of bundle shards and exports | 0.42 million blocks | 12 | 18 to 24 |
| Reed-Solomon, with its copies | 26 MB read and 66 MB written | 9 for the transforms, and about 10 for memory | 30 to 43 |
| Trees of 340 other shards | 1.06 million blocks | 27 | 36 to 50 |
| Their bundle shards, and the own bundle's inputs | 0.25 million blocks | 7 | 12 to 18 |
| Signatures | 680 of guarantees, and 683 of assurances | 5, by the fastest library of `signatures.md` | 13 to 17 |
| The store: one copy, checksums and 43 flushes | 26 MB | | 25 to 31 |
| `malloc` and `free`, all threads | | | 34 to 42 |
| Prefaulting, while the cache grows | 42 MB | 0 once it is full | 19 to 35 |

## Changes
| Change | Its own effect |
|---|---|
| A node's message is stored once, in a block that is reused. Leaves are loaded 32 bytes at a time, in place of a ring of transposed blocks. | Trees take 0.92 of their time with AVX-512, and 0.99 with AVX2. |
| The compiler gets the first and the last half round, and removes their constant and unused values. | With the row above, 0.92 and 0.95. Its own gain with AVX-512 is within the noise. |
| An assurer hashes the equal-shaped trees of one commit together, so fewer nodes are left above the lanes' subtrees. | Verifying 341 shards in batches of ten takes 0.90 of its time, at both levels. With the rows above, 0.86 and 0.88. |
| On one CPU, the bundle's shards are hashed after refine. | It moves 10 ms from before the first shard is sent to after it. The signature is not earlier. |

In the sample on a busy host, `2f5afbf` and a build with these changes ran at the same time, three times. The own trees took 143, 144 and 143 ms before, and 140, 138 and 127 after.
The assurer's hashing took 65, 64 and 67 against 64, 60 and 59. That is about 6%, and less than in one process, probably because a busy sibling thread already filled the stalls that were removed.

## What failed
The commit "Experiment: take small blocks from mimalloc, or use huge pages" has the first four rows. Each is one run beside its control.

| Variant | `malloc` in the executor | Executor | Memory outside the arena, MB |
|---|---|---|---|
| glibc | 28 | 304 | 28 when connected, and 56 after seven slots |
| mimalloc up to 4 KiB | 17 | 293 | 30 and 62 |
| The same, on the executor's thread only | 18 | 299 | 30 and 59 |
| mimalloc up to 1 MB | 19 | 302 | 32 and 75 |
| glibc with 2,000 blocks per size in its thread cache, not beside a control | 20 | | |

What remains with mimalloc is the first touch of a cold cache line. A gain of 11 ms does not justify 2 to 6 MB, since `full-count` is at its memory bound.

- **Huge pages** for the arena, or for the heap too, gave executors of 367 and 343 ms against 356, and made no hashing or coding faster. Prefaulting took 32 and 43 ms against 29.
- **Scalar lanes beside the vectors.** In an instruction loop, three scalar messages beside the 16 vector lanes gave 25 ns per block against 29. With a busy sibling thread they gave 31.5 against 29.6.
- **Two AVX2 vectors, with three quarters of the state in memory,** gave 37 ns against 41 in such a loop, and 88 against 76 in its slowest tenth. Only Zen 4 was available, which does not use that kernel.
- **One kernel at a time.** Beside a busy sibling thread, an instruction loop of two kernels' length was up to 15% slower than that of one. But hashing the leaf pairs of 64 steps first
  (commit "Experiment: hash the leaf pairs of 64 steps before their other nodes") gave ratios of 0.99 to 1.01, and using one kernel for all nodes 1.01 to 1.02.
- **The coder's output** (commit "Experiment: interleave parity words straight into the output, with other prefetches and block sizes"). Writing the interleaved words straight
  to their row changed nothing, and neither did prefetching further ahead or into L2. Non-temporal stores saved 0.5 to 0.7 ms of 12, and blocks of 128 KiB cost 1 ms. One core's memory bandwidth is the limit.
- **Committing sparse shards sooner.** A model of the arrivals at an assurer compared the present rule with a commit after 6 to 10 ms without an arrival. The slowest 2% of the packages gained 0 to 13 ms, for 20 to 100% more flushes.

## Not built: a warm first slot
Page faults by thread show what a first package touches: 12 to 26 MB while its bundle arrives, 26 for the bundle's parity, and 50 for the exports and their shards. From the second
package on, refine and coding touch under 1 MB. At the 4 to 5 ms per MB of the test machines, that is the whole 400 ms. The upload hides only part of it (`waiting-signer.md`), so it would
have to be touched before any package is known. That would add 100 MB to each validator of `full-count` and of a devnet, for one slot per start. After a restart, the other two guarantors are warm.

Prefaulting cannot be deleted by reusing buffers. The arena already reuses the working memory, and what grows is the package cache, by 26 MB in each of the first ten slots.

## Wrong guesses
- That the trees were 40% above their roofline. That compared a quiet minute with a busy one; the code around the rounds was 15%.
- That late packages wait 60 ms for their commit. They are so sparse that the limiter's burst has refilled.
