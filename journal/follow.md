# Following a core, and checking its guarantors

## Problem
A follower had to combine `list`, a subscription and receipts. Listings are ordered by anchor slot, but a package can be
certified 20 slots after its anchor, so a follower that remembered one slot skipped it. A listing also has guarantees that
never reached a quorum, and validators keep no certificates.

## What counts as certified
Only the chosen option was built.

| Option | Result |
|---|---|
| Collect a receipt per package | 683 signatures and shard reads each, or 68 million for 100,000 packages |
| Store certificates on every validator | 45 KB each, more than most shards, and a guarantor can die before it sends one |
| More than a third hold the shard | Works with a third down, but faulty validators and one honest holder could announce data that nobody can rebuild |
| A quorum says that it holds the shard | Chosen. The connections are authenticated, so this convinces the follower as a certificate would. One hash (CE 251) confirms 512 packages. |

The cost is that a follower waits while a third of the validators are down, although reads still work.

The cursor has a boundary before which no package can appear, and the exceptions on either side. It moves by the validators'
clocks, since a local clock that is ahead would skip packages. `--cursor` appends a line per package, in place of two fsyncs.

## Measured
Release builds without LTO on a shared host, with six validators on loopback. Neither was measured at 1,023 validators.

| | |
|---|---|
| `follow --json --cursor` over 100,000 packages without imports, from a cold start, on 6 CPUs with the validators (`cargo run --release -p coreguard --example follow_history -- target/release/coreguard`) | 6.2, 6.3 and 6.2 s |
| `submit` of 12 MB on 10 CPUs, from start to exit, with and without the report check: medians of 31 alternating runs | 188.7 and 181.1 ms (4.2%); to the receipt at worst 270 and 265 ms |

A chain of 100 blocks on nine validators, with 34 kills of `submit`, 7 of `follow --audit` and 14 of validators, gave 100
packages, each printed once.

## Wrong guesses
- In that run, blocks of one slot came in the order of their report hashes. The follower now fetches such packages, and puts
  exporters first.
- The report check first added nothing before the receipt, but 21 ms (11%) to the process. The allocator kept the check's
  buffers, and the exit unmapped them. `submit` now releases them while it waits.
