# A faster availability specifier

## Problem and roofline
A maximum package at V = 1,023 took 130 ms at best on one AVX-512 core. The targets were 90 ms, and 3.5 times
less on four cores.

It has 3.6 million Blake2b blocks. On the shared Zen 5 host, the rounds alone took 14 ns per block in the best
percentile and 18 to 21 ns at the median, which is 51 to 76 ms. The transforms and 66 MB of output add about 15.

## Result
Old and new ran alternately, with retained memory. Cells are the fastest call and the runs' medians, in ms.

| | `4658bd1`, one core | One core | Four cores |
|---|---|---|---|
| Zen 5, AVX-512, shared host | 134; 166 to 275 | 106; 115 to 155 | 36; 43 to 54 |
| AVX2 only, idle host | 230; 233 to 243 | 182; 190 to 192 | 52; 62 to 83 |

Both targets are missed. One core is 1.26 times faster by the fastest calls. Four cores give 2.9 to 3.5 times
by the fastest calls, and 2.7 to 2.8 by the medians. Of the remaining time about 63% is the segment-shard trees,
and 89% of that is in the rounds. Coding takes 17 ms, and the long hashes about 12.

## Changes
| Change | Its own effect |
|---|---|
| No zeroing of the output, and prefetched rows | Coding the bundle: 13.4 to 7.8 ms at best |
| The same, with exports transposed per column block | Coding the exports: 16.2 to 8.5 ms |
| Rounds in assembly, without a node's seven zero words | 23.0 to 21.3 ns per block in a probe |
| A third kernel for the four words of two short leaves | 24.2 to 23.5 ns per node |
| One AVX2 vector instead of two, which spilled | Verifying a shard on the AVX2 host: 279 to 225 µs |
| That vector's rounds in assembly | 225 to 184 µs |
| Leaves transposed once; single trees split into subtrees that fill the lanes | Not timed alone |

One AVX2 vector is 15% slower than two on Zen 5, which matters only where a hypervisor hides AVX-512.
Coding a 5 KB package takes 7 µs more per stage.

## What failed
- **Non-temporal stores** (commit "Speed up coding and hashing, and spread them over the CPUs"). Over 31
  alternating calls the specifier's median was 124 ms with them and 117 ms with a prefetch of the next row.
- **Scoped threads** (the same commit). They inherit the caller's priority and need no pool, and on the idle host
  they were no slower than Rayon: 52 to 56 ms against 54 to 66. On busy CPUs they took 48 to 75 ms against 34 to
  42, probably because a new thread waits for a time slice. Not joining late threads gave 44 to 60. A validator's
  CPUs are busy, so the pool won, and low-priority callers do not use it.
- **Other instruction orders**, and `vpshufd` for the 32-bit rotation, were within the noise.
- **Coset blocks of 512 KiB** made the exports slower: 16 ms against 12.

## Wrong guesses
- That the order of the scalar `G` calls was irrelevant. One whole `G` at a time took 13.0 ms per 12 MB on Zen 5
  instead of 10.2.
- That scalar timings repeat between builds. On the AVX2 host, two builds with the same scalar source verified a
  shard of V = 6 in 7.1 and 8.2 ms. The last build was a slow one, and the old code took 7.0. Code placement is the
  likely cause, but this is not proved.
