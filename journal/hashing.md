# Multi-lane Blake2b

All figures: one core of a 32-core Zen 5 virtual machine (about 3.1 GHz) that other builds kept busy.
Unless a table says otherwise, they are nanoseconds per 128-byte block on cached data, as the minimum
of many calls.

## Problem
A maximum package at V = 1,023 needs 3.19 million one-block hashes for the segment-shard trees and
0.42 million blocks for bundle shards and segments. `blake2b_simd::many` has four lanes and takes
about 60 ns per block on long inputs and 90 ns on 68-byte ones.

## Roofline
Measured with instruction loops: a vector add or rotate has a latency of 0.64 ns (two cycles), and
Blake2b's mix of 512-bit instructions issues one per 0.089 ns. A block is 1,344 instructions with a
dependency chain of 288. One vector of 8 lanes is therefore bound by latency at 23 ns per block; two
interleaved vectors are bound by throughput at 15 ns.

## What was tried
One kernel is generic over a `Lanes` trait: `u64`, AVX2, AVX-512 and `Pair<L>`.

| Change | Before | After | Kept |
|---|---|---|---|
| Two AVX-512 vectors, rounds unrolled (`eb0cfae`; one run) | 28 | 32 | no gain |
| Rounds as a loop (one run): 68-byte inputs | 39 | 29 | yes |
| The same, AVX2, 16 long inputs | 76 | 47 | yes |
| Unmasked loads and one counter for interior blocks (one run before) | 33 | 22-25 | yes |
| After those, two vectors instead of one (5 runs) | 23.2-24.5 | 17.5-22.2 | yes |
| Empty `asm!` after `a + message`, one AVX-512 vector (3 runs) | 29.9-30.5 | 25.5-26.8 | yes |
| The same, two AVX2 vectors (3 runs) | 58-62 | 46-52 | yes |
| Barriers that force the four `G` chains to advance in step (3 runs) | 22-25 | 23-26 | no |
| All rounds in assembly on 32 registers (`f294aa6`, "Try Blake2b's AVX-512 rounds in assembly"; 5 runs) | 17.5-22.2 | 18.9-21.0 | no |

The barrier is meant to stop LLVM from reassociating `a + message + b`, which would put two additions
on the critical path instead of one. On scalars it changed nothing, so they have none.

## One tree per lane
The first version hashed every tree level by level from byte messages, transposing each node in and
out. All V trees have one shape, so `440bf2c` runs one post-order program on 16 trees, and digests
stay in their lanes. Together with the loop and the unmasked loads, coding and hashing 3,072 exports
went from 236 ms (one run) to 114-146 ms; this change was not timed alone. Skipping the empty second
half of a short leaf block then took a 30-export package from 912-972 µs to 775 µs (one run).

A single tree, such as an assurer's, is still hashed level by level. So are the trees left over after
the last multiple of 16, which covers V = 9 without idle lanes.

## One long input
Scalar code takes 10.1 ms for 12 MB, and `blake2b_simd`'s AVX2 code 18.9 ms. A single message is one
dependency chain, and this CPU's vector instructions have twice the latency of its scalar ones. Lone
inputs therefore use the `u64` instance on every level. Intel CPUs, with one-cycle vector latency,
were not measured, and `blake2b_simd` may be slightly ahead there.

## Wrong guesses
- That interleaving two vectors would help at once. It gained nothing until 20 KB of unrolled rounds became a loop and the per-lane mask arithmetic, a quarter of the time, left the common path.
- That register spills were the remaining gap to 15 ns. Spill-free assembly reaches 15.4-16.5 ns for the rounds alone, but with loads and transposition it only equals the compiler's code.
- That `SIGMA` could be a `static`. The scalar kernel went from 105 to 230 ns per block until it was a `const` again.

## Result
The specifier for a maximum package, in three benchmark runs (min, median, max of 7, in ms):

| This crate | Best existing crates | Ratio of medians |
|---|---|---|
| 144, 213, 256 | 409, 555, 590 | 0.38 |
| 123, 164, 204 | 389, 395, 477 | 0.42 |
| 125, 153, 254 | 407, 481, 511 | 0.32 |

The target ratio, for AVX-512, is 0.5. None of these runs had an idle host. On an idle one without
AVX-512, the AVX2 level takes 262 ms against 447, a ratio of 0.59. `runs-up-to-6912f48.md` has the other cases.
