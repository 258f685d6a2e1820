# Figures of earlier releases

The manual held these until release 0.4.0. Those that name no commit are of release 0.2.0, except those of later features. Times are milliseconds unless they have a unit, and of three runs the worst follows the median in brackets. [The plot of a crash](crash.svg) is one run of `target-crash` on 256 machines.

## Maximum packages

The target has 1,023 validators with one CPU and 500 Mbit/s each, and 340 maximum packages per 6 s slot, of the classes `data` (12 MB) and `imports` (3,072 segments). Each row is one run on 256 machines, and every package got a receipt. The first two have three regions and `--mtu 1452`, and the others one region and `--mtu 8900`.

| Scenario | p99 of `data`; `imports` | Bound | Inside the slot |
|---|---|---|---|
| `target-internet`, whose roofline is about 900 | 1,883; 1,911, with medians of 1,432; 1,461 | 1,200, **missed** | 100% |
| The same again | 1,835; 1,886 | 1,200, **missed** | 100% |
| `target-cold`, which rebuilds all imports from shards | 1,736; 1,801 | 1,400, **missed** | 100% |
| The same with 200 mute assurers | 1,783; 2,047 | 1,700, **missed** | 100% |
| `target-crash`, after 200 validators have crashed | 1,691; 2,665 | 2,000, **missed** by `imports` | 99.9% of those offered |
| `target-double`, twice the load on 128 machines | 3,164 | 90% inside the slot | 90.8%; 93.3% |

In `target-internet`, a validator used at most 527 MB of memory. Validators lost 1.13% of their bytes, which **misses** the bound of 0.5%.

The plot is from `target-double.toml --sample-groups 1 --mtu 8900 --slot-ms N` for 40 slots, with `overloaded = true` and no tickets or rotation. Each point has three or four runs on one machine.

![Receipts against offered load](overload.svg)

## Smaller networks

Each row is three runs on the steady host. With `--slots 9`, a p99 is the slowest of at most 30 packages.

| Scenario | p99 of the worst class | Bound |
|---|---|---|
| `full-size --slots 9` | 626 (700) | 570, **missed** |
| `full-size-pvm` | 693 (720) | 700, **missed** once |
| `full-size-wan --slots 9 --mtu 1452` | 1,195 (1,209), and 424 (424) for `light` | 1,000, **missed**, and 500 |
| `target-internet --sample-groups 3 --mtu 1452` | 1,262 (1,331) | 1,200, **missed** |
| `fast-links --slots 9` | 127 (131) | 120, **missed** twice |

## Faults and scale

| Scenario | Hardware | Runs | Result |
|---|---|---|---|
| `full-count --slots 14` at 8818344b, with a block every 6 s | Steady host | 3 | Every package is inside its slot, but the p99 of 2,064 (2,722) **misses** the bound of 1,500 twice. Validators use 74 MB each, and together 108 (114) CPU-seconds per slot. |
| `full-count` at a66972d2 | Host | 1 | It passes, with a p99 of 1,248, 78 MB and 90 CPU-seconds per slot. |
| `outage` | Steady host | 1 | It passes. Packages are inside their slot from seven slots after the restart of 340 validators. |
| `import-fan-out` | 8 machines | 1 | It passes. For 3,072 imports from 300 packages, the p99 is 796, and 1,219 with 341 mute assurers. |
| `dead-groups` | 4 machines | 3 | It passes, with a p99 of 132 (133). |
| `overload --mtu 1452` | Host | 3 | It passes. At twice the CPU time, 55% (54%) of the heavy packages get a receipt, and the quiet rollups' p99 is 114 (124). |
| `rotation` | Host | 3 | It passes, with five guarantors at 10 Mbit/s. |
| `backlog` | Host; 5 machines | 3 | The p99 is 1,367 (1,922); 2,713 (2,840), which **misses** 2,500 twice. |
| `slow-links --slots 9 --mtu 1452` | Host | 1 | The p99 is 3,225, which **misses** its bound of 3,000. |
| `shared-bottleneck`; `jitter` | Host | 1 | Both pass, and lose 0.87% and 0.05% of their bytes. |
| `tickets-starved --slot-ms 1000` | 2 CPUs | 3 | It **fails**, because tickets lack CPU time. 100% (69%) of the packages are inside their slot. With its own slot length it passes. |

## Interfaces

These are medians of seven or nine calls, on a devnet of 24 validators on a busy host. The first three rows come from `cargo run --release -p coreguard-rpc --example latency -- devnet`, and the others from `python python/benchmark.py target/release/examples/time_calls devnet`.

| Call | 1 KB | 12 MB |
|---|---|---|
| Write, Rust client, connected | 10 | 138 |
| Write, CLI | 32 | 285 |
| Write, `coreguard_submitAndWait` | 11 | 238 |
| Write, new client: Rust; Python | 25; 19 | 292; 204 |
| Read, new client: Rust; Python | 14; 16 | 76; 90 |

With the dev profile, `submit` of a 1 GB file took 25 s and 414 MB of memory in one run, limited by the cores' budget. `fetch file` took 1.9 s and 122 MB, or 16.4 s at 500 Mbit/s.

## Coding

These are three runs of `cargo bench -p coreguard-coding --features allocator`, on an idle AMD EPYC machine without AVX-512.

| Maximum package | One CPU | Four CPUs |
|---|---|---|
| Encode and commit, V = 1,023 | 192 (192) | 69 (83) |
| The same, V = 24 | 50 (51) | 21 (22) |
| Decode the bundle, V = 1,023 | 24 (25) | 9.2 (11) |
| Verify a shard, V = 1,023 | 0.20 (0.20) | 0.20 (0.28) |

## Storage

These are the ranges of three runs of `coreguard-store`'s example `benchmark` on a busy host. Maximum packages add 57 entries per second, and 137 million are retained.

| Case | Arguments after the directory | Result |
|---|---|---|
| Appending entries of 77 KB | `--records 6800 --record-bytes 77000 append` | 3,400 to 5,000 per second, with a p99 of 6 to 10 |
| Reading among 10 million entries, p99 | `--records 10000000 --record-bytes 900 read` | 0.14 to 0.49 warm, and 3.1 to 10.1 cold |
| Rebuilding the index, idle host | `--records 100000 --record-bytes 77000 rebuild` | 9,300 to 13,900 entries per second, or an extrapolated 3 to 4 hours for a full validator |
| Reading among 30 million entries, median | `--records 30000000 --record-bytes 200 --records-per-slot 4080 --section-bytes 104857600 read --cold` | 0.9 to 1.2. Extrapolated to the 1.65 billion of 680 packages per second: 2 to 3, with a start of 2.3 s and 350 MiB of memory. |

`checks/entry_size.py` measures whole data directories. At 1,023 validators, a package that imports its parent takes 1,760 bytes beside its shard, of which 178 are computed. At 105, a byte of a maximum file takes 3.03 bytes in all stores, or 5.94 if it is not transposed.

## Other components

| Case | Conditions | Result | `cargo run --release -p …` |
|---|---|---|---|
| Fetching 3,072 imports from shards | Simulated without CPU time: V = 1,023, 500 Mbit/s, 30 ms round trip; median of ten | 243, and 264 with 341 mute assurers | `coreguard-recovery --example imports -- --packages 1 --imports 3072 --rtt-ms 30` |
| Sending 12 MB | Simulated without CPU time: 500 Mbit/s, 0.01% loss; median of ten, three seeds | 217, 287 and 389 to 451 at round trips of 15, 85 and 180 | `coreguard-network --example wan -- --seed N` |
| CPU time of a transfer, both sides | Host, loopback | 2.2 to 2.8 s per GB at MTU 1,452, and 1.4 to 1.6 at 8,900 | `coreguard-network --example mesh -- --processes 3 --slots 0 --bundles 80 --link-mbit 50000 --mtu 1452` |
| Verifying a certificate of 683 assurances | Busy host, one thread, shortest time | 2.3 with AVX-512 IFMA | `coreguard-protocol --example signatures` |
| Applying a block of 680 entries, without its signatures | Busy host, one thread, mean | 7.1 | `coreguard-ledger --example block_cost` |
| One ticket in a ring of 1,023 | Busy host, one thread, shortest time | 555 to prove, 2.7 to verify, and 0.71 in a batch of 60 | `coreguard-tickets --example ring` |
