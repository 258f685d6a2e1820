# The cost of a package for each validator

## Problem
At the second target, 680 shards per second reach each validator. It spent 0.25 to 0.55 ms on each, and the target is 0.12 ms with the ledger. **The target is missed:** the work after the bytes have arrived takes about 0.13 ms by itself, and the transport adds to that.

All figures are CPU time on a busy 2.1 GHz Xeon with AVX-512, whose hyperthreads other work shared.

## Profile
One run of `cadence-sample.toml --sample-groups 1 --mtu 1452` at 34216155, under `perf record --call-graph dwarf`. A sample has no ledger, so its two rows come from `coreguard-ledger --example block_cost` and from [a profile at 342](ledger-cost.md). The limits are estimates for this host.

| Work | µs per package | Limit |
|---|---|---|
| Store: write, sync and index | 27 | 15 |
| Two guarantor signatures, in commits of eight shards | 20 | 10 |
| Signing the assurance | 16 | 4 |
| Hashing the shard | 14 | 9 |
| Decoding, hashing and encoding the guarantee | 12 | 3 |
| Quota, holdings, events and the rule Assure | 13 | 3 |
| The monitor and the index's maintenance | 4 | 2 |
| The ledger's entries: 7.1 ms per block of 680, with 82,000 in the state | 10 | 5 |
| The ledger's BLS: 6.5 ms per block | 10 | 10 |
| Total | 126 | 61 |

## Ed25519 batches
`curve25519-dalek` decompresses one nonce at a time, and spreads one addition over four lanes. `commonware-cryptography-curve25519` uses eight, but still prefixes each message, so it cannot verify JAM's guarantees. `protocol/src/batch/ifma` decompresses eight nonces at once, and gives each lane 16 bits of every scalar, so no two lanes share a bucket. The weights keep their 128 bits.

`cargo run --release -p coreguard-protocol --example signatures` ran three times for each version, alternately. Cells are the median µs per signature, each run being the shortest of 200.

| Batch | 2 | 4 | 8 | 18 | 48 | 128 | 683 |
|---|---|---|---|---|---|---|---|
| `curve25519-dalek` | 34.6 | 25.9 | 21.3 | 19.4 | 18.5 | 13.7 | 11.3 |
| Eight lanes | 24.0 | 13.8 | 8.7 | 6.6 | 4.8 | 4.2 | 3.4 |

A builder thus verifies a certificate in 2.3 ms instead of 7.7, on one thread. Its 4,600 vector additions and 86 vector square roots need about 1.4 ms at two instructions per cycle. The tests compare it with the library. Nobody else has reviewed this arithmetic.

The first version copied points between the transposes, which was 14% of its time.

## Ed25519 without AVX-512
The [gate](ledger-cost.md#fourth-attempt-the-compute-pools) is measured on a CPU without IFMA, where the library verified the batches. `protocol/src/batch/avx2` now does.

All figures are from this Xeon with the AVX2 code forced, in a scratch crate that includes the module, and with the library built for its AVX2 backend. They leave out SHA-512, which adds about 0.7 µs. Cells are the shortest time in µs per signature, from one run of each version in which it alternated with the library. The last two rows are medians of three such runs.

| Batch | 2 | 8 | 16 | 48 | 85 | 683 |
|---|---|---|---|---|---|---|
| Ten integer limbs, with Straus's method (not committed) | 96.1 | 37.2 | 25.0 | 18.4 | 17.1 | 16.5 |
| Six doubles | 50.8 | 18.1 | 13.2 | 9.9 | 9.0 | 8.5 |
| With a barrier for the compiler's scheduler | 55.6 | 18.6 | 12.9 | 8.7 | 8.3 | 7.8 |
| With one bit position in each lane | 28.8 | 13.1 | 10.3 | 8.3 | 7.9 | 9.1 |
| `curve25519-dalek` | 36.1 | 22.9 | 20.9 | 20.2 | 21.4 | 16.8 |

A relay's batch at full count has about 85 signatures, and a commit at the second target has about 14.

- **Doubles.** A product of ten 32-bit limbs needs 260 vector operations. Six doubles need 179, because two FMAs split a product exactly, and their spare bits absorb the factor 19 and all additions between two products. The integer version also lost much time to copies of its 320 bytes, so the table overstates this gain. Five doubles have no spare bit (computed).
- **The barrier.** LLVM computed all high parts first and spilled them. An empty `asm!` after each term took a product from 39 to 30 ns. Whole assembly took 32.
- **Sparse weights.** A nonce's weight is 24 signed bits among 251 positions, no two adjacent. There are 2^131 of them, all distinct modulo the group's order, so a false batch passes less often than with 128 random bits. It costs 24 additions of an affine point and no table, against 29 dearer ones.
- **Cached multiples.** Each key keeps eight affine multiples, which is 1.2 MB for 1,023. Sixteen would save 5% for as much memory again, and Pippenger's buckets need as many additions at 683 (both computed).
- **One position in each lane.** At first the lanes divided each position's additions, so all four repeated the 254 doublings. Now a lane sums one position, and the doublings run once, with one coordinate in each lane.

**Wrong guess,** in the second attempt at the gate: that a second backend would be no faster than the library's. That held for the same limbs and the same weights.

### Signing
A commit's assurances are signed together, in the same lanes and with one inversion. The signatures are those of RFC 8032, byte for byte. AWS-LC takes 11.6 µs each, and batches of 4, 8 and 42 take 8.0, 7.2 and 5.9 (`--example signatures`, one run). The table has 118 KB.

This puts the nonces into our own arithmetic. It has no branch or address that depends on them, by reading and by one review; no timing test was made. A wrong nonce point would reveal the key if the message were also signed correctly, so a point that is not on the curve falls back to AWS-LC.

## Hashing small shards
Each shard's tree was hashed by itself, with about eight allocations and idle lanes at its top. All small trees of a commit now share the lanes, and AVX2 loads short messages with masks instead of copying them. Cells are the shortest time of `verify_shards` in µs per shard, of 101 alternating runs on generated shards.

| Shards as in | Before | Shared lanes | And masks |
|---|---|---|---|
| `full-count`, AVX2 | 2.9 | 2.4 | 2.0 |
| `full-count`, AVX-512 | 1.9 | 1.4 | |
| The second target, AVX2 | 14.4 | 12.6 | 10.3 |
| The second target, AVX-512 | 8.2 | 6.4 | |

A guarantee is now encoded once for its hash, its cost and its record, and a commit's reports share the hash lanes. That was not timed by itself.

## In the sample
One run of `cadence-sample.toml --sample-groups 1 --mtu 1452` at 33daa921, under `perf` and without LTO, took 250 µs per package beside refine: 171 on the executor, with the guarantor's work and the link emulation, and 78 on the pool `short`. Verifying signatures took 23, signing 11, hashing the shard 15 and decoding the guarantee 8. That is **still twice the target**, and this host has IFMA, so only the signing and the hashing of the last two sections apply to it.

Their gain in the sample is unknown. A comparison with the earlier commit failed twice: first only that binary had LTO, and was 10 to 15% faster, and then both binaries were the same by mistake. Those three pairs differed by at most 2%.

## When to commit
A shard of up to 4 KiB never waited, which gave 2.6 shards per commit on 256 machines, and a larger one waited for up to 60 ms. A shard of up to 12 KiB now waits until 10 ms after the last commit began, or longer under load. The sample has 7.8 shards per commit. The gain in CPU time was not measured by itself.

## Finality
On 256 machines, ac1a6597 made a block every 1.5 to 2.5 s. Two causes were found by reading.

- A proposal took 11 bytes per entry for each of 1,022 voters, so a slow block made the next one slower. It now has 4.3 KB at 680 entries, of which the entries took 7.5 KB before. Two bytes of checksum were rejected: two guarantors could make all voters fetch the whole block in 1.6% of the blocks (computed).
- If late shards split the statements on more than eight cores, the leader sent 683 single signatures to every voter. New entries of up to half of the cores now wait for one block instead.

The next run had a p99 of 5.2 s to finality, where the first had 11 s for light packages. It had quieter machines and many other changes, so it does not show the gain of these.

## Coding
1 MB with 256 exports for 1,023 shards takes 13.2 ms on one thread with AVX-512, and 25.1 with AVX2 (`cargo bench -p coreguard-coding`). JAM's trees need about 297,000 BLAKE2b compressions, which take 10.7 ms at this host's rate. Nothing was changed.

## Fixed limits
These were read, not run, for 4,080 and 16,368 packages per slot.

| Limit | Verdict |
|---|---|
| 4,096 entries per block, and 64 per core | It suffices while blocks are at most 6 s and 1.5 s apart. |
| Eight pages of 4,096 in a listing | They cover eight slots and two. `recent` ignores the rest after a start, and `open_slots` continues. |
| 2^17 holdings and 65,536 candidates | A halt fills the holdings in 193 and 48 s, after which the store is scanned. |
| The state | 82,000 entries, and about four times as many. A checkpoint writes them all. |
| 48 events per core and step of the walk, four steps per slot | It suffices. |

`packages_per_slot` may be up to 512, but above about 70 on all cores, blocks of 1 s cannot list the packages as fast as they arrive.

## Not tried
- The AVX2 code's algorithm and its signing in eight IFMA lanes would save about 8 µs, and leave one implementation. Its tables need 0.8 MB more, where `full-count` had 1 MB to spare.
- Commits every 20 ms instead of 10 would save about 10 µs and half of the syncs, but add a wait.
- A relay could send each nonce's `x`, which saves a quarter of a verification without IFMA and needs a new stream.
- An entry updates the state's LtHash four times. Two would do if pending entries were hashed as a list, but a backlog would then cost every block.
- A voter could send its statement with its prevote, which would save the round trip for a common statement.
