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

A builder thus verifies a certificate in 2.3 ms instead of 7.7, on one thread. Its 4,600 vector additions and 86 vector square roots need about 1.4 ms at two instructions per cycle. Other CPUs keep the library, and the tests compare the two. Nobody else has reviewed this arithmetic.

The first version copied points between the transposes, which was 14% of its time.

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
- Signing a commit's assurances in lanes would save about 9 µs. It would put the secret key into our own arithmetic.
- The guarantee is encoded three times after it is decoded.
- A voter could send its statement with its prevote, which would save the round trip for a common statement.
