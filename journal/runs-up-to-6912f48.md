# Runs up to 6912f48

The manual states only current figures. These are the notes on particular runs, the breakdowns and the comparisons with older commits that its pages held at 6912f48, unchanged but for their links. "Host", "steady host" and "N machines" are defined in `docs/performance.md`.

Two results below are known not to hold at 6912f48. `rotation` was measured at release 0.1.0 and now misses its slots while guarantors are slow. `full-count` was measured on 8 machines and misses on one host.

## The promise check

`checks/run-all 37` took 4 min 55 s on one 32-core AMD EPYC host. It found no violation, and all 86
bounds of its scenarios held.

| Black-box fault, on 9, 9, 15 and 24 validators | Count |
|---|---|
| SIGKILL; SIGTERM; SIGSTOP | 49; 23; 29 |
| SIGKILL during start-up, sync or repair | 467 |
| Disk wiped; rolled back | 28; 17 |
| Bits flipped in half the files; a file truncated; the index deleted | 17; 15; 25 |
| Restart of every validator not already under a fault | 7 |
| Validator replaced; authority lost its records; authority changed its key | 4; 2; 1 |

Of 2,831 valid submissions under these faults, 2,803 got a receipt. None of the others was rejected
before the signing window counted from its submission had ended.

| | Black-box items | Scenario items |
|---|---|---|
| P1 | 3,444 receipts verified; 21,434 report hashes compared; 110 packages sent while a guarantor restarted | 95,474 |
| P2 | 3,434 reads compared; 2,887 reads that had to succeed; 1,552 packages rebuilt from R validators; 17,154 listing entries | 236,870, and 1,112 reads |
| P3 | 2,845 roots and mappings recomputed; 226 invalid submissions | 6,981 |
| P4 | 1,283 deliveries; 84 outcomes | 22,152 |
| P5 | 3,103 results compared with their receipt files; 1,857 intact or altered inputs to `verify`; 78 forged receipts | 16,977 |

| Scenario | Validators | Faults, with the number of validators hit |
|---|---|---|
| `restart-during-repair` | 24 | Wipe (4) and rollback (3); then two power losses and a crash of all, full disks (8), pauses (6) and 8 rounds of power loss (7); last, reads with 8 dead |
| `partition-across-epoch` | 30 | Partitions across four epoch changes (6, 13, and 8 rounds of 7), with clock skew (10), delay (6), replacement (2), pauses (2), and crashes (3) or power loss (2) after signing |
| `power-loss-during-expiry` | 24 | 23 rounds of power loss (6, then 3) and two of all, clocks up to an hour ahead (5) and a full disk; last, reads with 8 dead |
| `lying-and-slow` | 33 | At once: corrupt replies (6), mute (3), corrupt disks (2), delay (6), throttling (3), wrong reports (3) and wrong mappings (3). Then changing sets of up to 26, with 1% loss between regions throughout. |
| `proxies-lost-at-peak` | 24 | In two forwarding windows: proxies crash (3), lose power (2, then 4 rounds of 4) or pause (4), with partitions (3) and a power loss of all |
| `recovery-after-outages` | 39 | In turn, each beyond the quorum: partition (20), pause (20), crash (20), full disks (all), clocks 5 s ahead (20) and a power loss of all. One slot after each, 95% must be inside the slot. |
| `large-writes-power-loss` | 12 | With packages of up to 9 MB: 12 rounds of power loss (3), four of all and one after signing (3), full disks (3), corrupt disks (3) and rollback (3); last, reads with 4 dead |
| `large-imports-lying` | 12 | With packages of 5 to 8 MB, up to 700 imports and 1% loss: corrupt replies (2), mute (1), throttling (2), slow refines (3), wrong reports (1), wrong mappings (1), pauses (2) and power loss (2); last, reads with 4 dead |
| `six-validators` | 6 | At two packages per slot: crash, pause, partition, wipe, full disk and wrong reports (1 each); power loss and partition of all; last, reads with 2 dead |
| `bursts` | 18 | No fault, but up to 8 packages per core per slot, and a rotation in every slot |
| `tickets-small` | 99 | Proxies crash (3), and a partition (10) |

### On real machines

Six validators on six virtual machines, with 1 s slots, took four concurrent `submit` loops for 130 s.
They lost power 20 times, dropping unsynced writes, including three times all at once, and went
through three partitions. With two of them left off afterwards, all 580 receipts verified and their
files were rebuilt byte-exact from shards. Another 17 submissions timed out without a receipt.

## The full target

In `target`, the median is 1,298, against a roofline of 370 for the link alone. Its rollups have no fallback cores,
so 96.8% of all 8,840 packages, the crash included, were inside their slot. Rebuilding a whole package from shards
with 200 validators crashed took 578 ms at the median and 1,057 at most. A validator's memory peaked at 768 MB, and at
805 MB in `target-crash`. Before the crash, it made 51 disk flushes per slot and lost 0.2% of its bytes.

| Mean time on the second signer in `target` | Middle fifth | Slowest 5% |
|---|---|---|
| Until it has the bundle | 348 | 653 |
| Refine's CPU time beyond 1,000 | 107 | 172 |
| Refine waits for the CPU | 145 | 553 |
| Encoding's CPU time | 109 | 114 |
| Encoding waits for the CPU, and signing | 66 | 99 |
| From the signature to the receipt | 522 | 443 |

All validators together spend 2.2 CPU-seconds on a maximum package, beside refine and ticket proofs. **The target of 1.6 is
missed**, and the roofline is 0.93. The network executors take 1.2 of it. `journal/early-scatter.md` accounts for the remaining time.

In `full-count --slots 7` on 8 machines, the validators use 115 to 125 CPU-seconds per slot, and a light package takes 147 to
152 ms at the median, refine included. `journal/full-count-cpu.md` has the profile.

### Roofline for one maximum package

| Step, at 500 Mbit/s and on one core | Roofline | Median in `full-size`, first run |
|---|---|---|
| Upload 12 MB, overlapped with sharing | 192 | 230 |
| Or: fetch 3,072 imports | 220 | 253 |
| Refine beyond 1,000, which includes encoding and sending the bundle shards | 0 | 119 to 127 |
| Encode the exports, scatter them to the quorum, and verify the certificate | 177 | 203 to 211 |

## Under faults

One run each. The first five rows are from release 0.1.0.

| Scenario | Hardware | Result |
|---|---|---|
| `rotation`, `--mtu 1452` | Host | Passes. p99 1,353 when healthy; 100% inside the slot with throttled guarantors, and with false mappings. |
| `dead-groups` | 1 machine | Passes. With 74 of 225 validators down, every offered package is inside its slot; p99 1,042. |
| `bad-disks`, `smoke` | 1 machine | Pass. |
| `retention` | 1 machine | Passes. Disks hold 1.13 times the retained shard bytes. |
| `tickets` | 8 machines | Passes. 2.12 million forwards; the busiest slot has 1.16 times the mean, and 1.30 with faults. p99 before and during forwarding: 236 and 237 (`light`), 254 and 252 (`medium`). |
| `outage` | 8 machines | Passes. With 340 of 1,023 down, and from eight slots after their restart, every eligible package is inside its slot. With 341 down, reads take at most 514. |
| `backlog` | Host | Passes. p99 1,359, and every offered package is inside its slot. |
| `import-fan-out` | Steady host | **Misses** p99 for the two rollups that import 3,072 segments from 300 packages: 1,751 against 1,500 when healthy, and 3,411 against 2,000 with 341 mute assurers. See `journal/cold-imports.md`. |

## Where the machines are the limit

- **The host's disk.** 1,023 validators share it for 39,000 commits per slot. With idle processors, 256
  writers got 10,400 to 13,100 `fdatasync` calls per second from it; the commits need 6,500, and repair up to 3,000
  more. Its speed varies by the hour. During the `import-fan-out` run, over 400 threads waited for it in half of
  the samples, and in `outage` about 1,200 did from slot 33 on.
- **One CPU per machine takes the network's interrupts.** In `target.toml` they delay its validator's refine by 760 ms on
  average, against 90 to 210 on the other CPUs. Leaving out the groups with two such validators lowers the p99 by about 160.
- **The tunnels** take 0.7 CPU-seconds per maximum package from the validators' cores. During slow transfers the
  round trip between machines rises from 3 ms to between 50 and 250.

## One package on an idle network

A 1,023-validator `devnet` on the host is ready in 21 s. One run, at commit `80d5183`, times including refine:

| Command, for a 12 MB file | Time |
|---|---|
| `submit` | 768 |
| `fetch file --from-shards` | 796 |
| `submit` with 340 validators killed | 699 |
| `fetch bundle` and `fetch segments --from-shards`, with only 342 of its 683 holders alive | 1,576 and 1,108 |

## Samples

These are samples of three groups among 1,023 validators, with `--mtu 8900`, on an otherwise idle virtual machine with
32 AMD EPYC cores. Each figure is the median of three runs, with their range. Times are milliseconds, and latencies
exclude the 1,000 of refine. The last column is the full network, from single runs of an earlier commit.

| `target.toml`, before the crash | Sample | 128 machines |
|---|---|---|
| Median latency | 1,144 (1,090 to 1,224) | 1,681 |
| p99 of the worse class | 1,475 (1,434 to 1,567) | 2,929 |
| Second signer, median: until it has the bundle | 264 (260 to 265) | 418 |
| Refine beyond 1,000 | 100 (93 to 101) | 276 |
| Encoding | 349 (332 to 425) | 329 |
| From the guarantee to the receipt | 416 (411 to 429) | 595 |
| CPU time per validator and slot: refine and encoding | 1,333 (1,324 to 1,369) | 1,380 |
| Network executor | 290 (273 to 341) | 442 |
| Assurer and disk | 253 (241 to 291) | 309 |
| Tickets, scrubbing and prefaulting | 288 (273 to 297) | 343 |
| Flushes per 340 shards | 240 (222 to 244) | 293 |

The journal explains the differences. Every invariant held. The bound of 1,450 on the p99 was missed
in two runs. After the crash, the slowest eligible package took 5.8 to 6.1 s with refine, and so missed its slot in one run.

| `target-cold.toml`, p99 of the worse class | Sample | 128 machines |
|---|---|---|
| All assurers answer | 1,500 (1,467 to 1,510) | 3,723 |
| 200 are mute | 1,862 (1,703 to 1,960) | 3,875 |

## Coding

```sh
cargo bench -p coreguard-coding              # about 90 s
cargo bench -p coreguard-coding -- specifier # only the cases whose name contains this
taskset -c 0 cargo bench -p coreguard-coding --features allocator  # one CPU, reusing memory as a validator does
```

The benchmark runs the versions alternately, seven times each, and checks their results.

- *Best crates:* `commonware-cryptography`'s encoder and decoder, batched in column blocks, with `blake2b_simd::many`.
- *Best crates, AVX2:* the same with `reed-solomon-simd`.
- *Straightforward:* `reed-solomon-simd` per segment, with scalar `blake2b_simd`.

The specifier is everything from the bundle and exports to the erasure root. A maximum package has
13,791,360 bytes and 3,072 exports. All figures are with `--features allocator`.

The first table is from an otherwise idle virtual machine (AMD EPYC without AVX-512). Each cell is the
middle one of three runs' medians, with the worst in parentheses, in milliseconds.

| Case, at level `Avx2` | One core | Four cores |
|---|---|---|
| Specifier, maximum package, V = 1,023 | 192 (192) | 69 (83) |
| The same, V = 33 | 55 (56) | 22 (24) |
| The same, V = 24 | 50 (51) | 21 (22) |
| The same, V = 6 | 37 (39) | 19 (24) |
| Specifier, 5 KB, 4 exports, V = 1,023 | 0.50 (0.51) | |
| Decode a maximum bundle, V = 1,023 | 24 (25) | 9.2 (11) |
| Decode a maximum bundle, V = 6 | 7.0 (7.2) | 3.0 (3.0) |
| Verify a shard, maximum package, V = 1,023 | 0.20 (0.20) | 0.20 (0.28) |
| Verify a shard, maximum package, V = 6 | 8.3 (9.3) | 8.0 (8.4) |

In one more run of the first case on one core, `Avx2` took 183 ms, `Portable` 963, the best crates 396
and the straightforward version 999. Decoding and verifying 3,072 imports from 341 erasure patterns took 110 ms.

At level `Avx512`, on a Zen 5 machine that was busy with other work, five runs of the first case gave
134 ms (155) on one core and 50 ms (54) on four. The fastest calls took 106 and 36 ms.

## Recovery

Simulated, in virtual time: 1,023 mock validators over real QUIC, 500 Mbit/s links, a mean service time of 2 ms,
and no CPU time. Each cell is the median and maximum of ten fetches in milliseconds. A faulty fetch is the first
after its fault. *Liars* are 100 validators that alter half their shards, with 100 more that answer 3 s late.

```sh
cargo run --release -p coreguard-recovery --example imports -- --packages 10 --imports 100 --rtt-ms 30
```

| Round trip | Imports / packages | Shards | 341 mute | Liars | Guarantors | Three at 10 Mbit/s | Three dead |
|---|---|---|---|---|---|---|---|
| 30 ms | 4 / 1 | 34 / 35 | 38 / 39 | 111 / 121 | 34 / 38 | 48 / 55 | 401 / 413 |
| 30 ms | 100 / 10 | 44 / 44 | 43 / 45 | 120 / 124 | 40 / 43 | 71 / 75 | 432 / 465 |
| 30 ms | 1,000 / 10 | 105 / 105 | 117 / 118 | 207 / 212 | 105 / 105 | 268 / 596 | 674 / 677 |
| 30 ms | 3,072 / 1 | 243 / 244 | 264 / 267 | 426 / 429 | 263 / 264 | 648 / 820 | 760 / 783 |
| 30 ms | 3,072 / 256 | 304 / 307 | 327 / 335 | 337 / 340 | 256 / 256 | 256 / 408 | 1,004 / 1,156 |
| Regions | 4 / 1 | 20 / 20 | 88 / 89 | 199 / 208 | 21 / 30 | 35 / 38 | 311 / 329 |
| Regions | 100 / 10 | 29 / 29 | 93 / 95 | 208 / 245 | 89 / 94 | 90 / 97 | 674 / 674 |
| Regions | 1,000 / 10 | 89 / 90 | 161 / 165 | 287 / 295 | 134 / 138 | 252 / 508 | 843 / 844 |
| Regions | 3,072 / 1 | 228 / 229 | 304 / 317 | 481 / 485 | 248 / 249 | 589 / 739 | 663 / 688 |
| Regions | 3,072 / 256 | 290 / 290 | 360 / 372 | 323 / 344 | 344 / 349 | 344 / 346 | 1,751 / 1,754 |

*Regions* is `--rtt-ms 15,85,15,180,15,85,15,180,15,85`. There, a mute third leaves about 341 validators in the
nearest region, one short of R, so a fetch needs the 85 ms region. Up to 100 imports, that is more than twice
the healthy time.

## Storage

One shared host under other load: a 32-core AMD Zen 5 virtual machine with ext4 (no journal) on a virtual disk. Ranges cover three runs.

```sh
cargo build --release -p coreguard-store --example benchmark
PATH=target/release/examples:$PATH
benchmark /tmp/history --records 10000000 --record-bytes 900 append --max-batch 680
benchmark /tmp/history --records 10000000 --record-bytes 900 read   # or: read --cold --samples 1000
benchmark /tmp/many --records 1020 append --stores 1023 --threads 128
benchmark /tmp/large --records 6800 --record-bytes 77000 append
benchmark /tmp/huge --records 200 --record-bytes 3000000 append --max-batch 4
```

### History

A read is a lookup by erasure root plus one segment shard. `--cold` evicts the store from the guest's page cache before every read.

| | 1 million records | 10 million records | 137 million, projected |
|---|---|---|---|
| Runs | 6 | 14 | about 20, at most 30 |
| Index size | 129 MB | 1.29 GB | 18 GB |
| Heap after start-up | 0.15-0.21 MiB | 0.44 MiB | under 3 MiB |
| Peak process memory while filling (one run) | 6.3 MiB | 10.4 MiB | about 30 MiB, during the largest merge |
| Start-up, warm | 3-4 ms | 5-7 ms | under 50 ms |
| Start-up, cold | 5-21 ms | 8-11 ms | under 0.5 s |
| Read p99, warm | 41-76 µs | 144-486 µs | 0.3-1 ms, if the index is cached |
| Read p99, cold | 1.7-8.9 ms | 3.1-10.1 ms | 7-22 ms |
| Longest merge (one run) | 0.4 s | 5.9 s | about 25 s |

The projection scales with the run count: a run keeps two pages in memory and costs a lookup one to three page reads. Start-up also
depends on the unflushed records, of which these stores had under 500. Replaying 3,000 records of 77 KB takes 0.8 MiB, and 21 ms warm (one run) or 0.22-0.28 s cold.

### Appends

| Workload | Records/s | CPU per record | Append p99 |
|---|---|---|---|
| 1,023 stores in one process, 1 KB, batches of 1-10 | 113,000-119,000 in all | 35-39 µs | 14-16 ms |
| One store, 77 KB, batches of 1-10 | 3,400-5,000 | 71-91 µs | 6-10 ms |
| One store, 3 MB, batches of 1-4 | 141-169 | 1.5-1.7 ms | 33-46 ms |

Full load is 57 records/s per store, and 58,000 for 1,023. With 64 stores of 24,000 records each, which includes flushes and merges, peak memory was 1.45 MiB per store.

For small records `write_bytes` in `/proc/PID/io` overstates disk traffic about fivefold, because Linux charges a whole folio for each
small write. Use `/sys/block/DEVICE/stat`.

## Transport

**Simulated links**, in virtual time without CPU cost: 500 Mbit/s, 50 ms queues, 0.01% loss, three regions at 15, 85 and
180 ms. Milliseconds until the reply, over ten transfers 6 s apart, as the range over three seeds.
`cargo run --release -p coreguard-network --example wan -- --seed N`

| Transfer | Median | Worst | Median until two thirds have replied |
|---|---|---|---|
| 12 MB at 15 ms | 217 | 217-234 | |
| 12 MB at 85 ms | 287 | 341-364 | |
| 12 MB at 180 ms | 389-451 | 530-564 | |
| 8 shards of 3 MB | 582 | 739-760 | 346-347 |
| 341 shards of 77 KB | 616 | 616-767 | 362 |
| 400 replies of 40 KB, with `set_fan_in` | 443-445 | 577-869 | 325-328 |

**Whole slots** on simulated links, with the default `link_mbit`. Milliseconds from the start of an upload until two thirds
of its shards are answered, without refine, as the range over three seeds. A *tunnel* carries six guarantors, two builders
and their shards to 341 peers, and every host in it stalls for 10 to 50 ms at a time.
`cargo run --release -p coreguard-network --example slots -- --slots 5 --seed N CASE`

| Case | Network | Median | Lost |
|---|---|---|---|
| `target` | A link of 500 Mbit/s each, without stalls | 518 | 0% |
| `tunnel` | 800 Mbit/s shared, with a 50 ms queue | 2,035-2,060 | 0.1-0.3% |
| `tunnel-shallow` | The same with a 10 ms queue | 2,131-2,217 | 5.1-5.6% |
| `tunnel-wan` | 1,500 Mbit/s shared, three regions | 1,309-1,394 | 0% |

**One host at full count**: 1,023 processes on a 32-core AMD Zen 5 virtual machine. Each sends 341 requests of 1 KB
per 6 s slot; the replies follow after 10-200 ms.
`cargo run --release -p coreguard-network --example mesh -- --processes 1023 --slots 2`

| | Result |
|---|---|
| Forming 522,753 connections | 15 s, 470 CPU-s |
| Anonymous memory per process | 22 MB idle, 24 MB under load |
| Datagrams per exchange | 3.03 |
| CPU-s per slot | 133-142 |

The CPU time goes mostly to waking processes with cold caches, which a machine that runs one validator does not suffer.

**Bulk transfers** of 12 MB on loopback, with each process sending and receiving at once on one thread, cost 2.2 to 2.8
CPU-s per GB at MTU 1,452 and 1.4 to 1.6 at 8,900, both sides together, on a 32-core AMD EPYC virtual machine.
`journal/network-cpu.md` has profiles, and `journal/quic-library.md` compares s2n-quic and stock `quinn`.
`cargo run --release -p coreguard-network --example mesh -- --processes 3 --slots 0 --bundles 80 --link-mbit 50000 --mtu 1452`

## Tickets

One host (32 hardware threads, AMD EPYC) that other jobs kept busy, in an optimized build. Times on an idle host are shorter.

| Ring of 1,023 keys, one thread | Shortest time | Memory |
|---|---|---|
| Build the verifier, once per validator set | 142 ms | 5 MB stay resident |
| Build the prover, once per epoch | 314 ms | |
| Prove one ticket | 555 ms | 18 MB more at the peak; 1 MB of that stays |
| Verify one ticket | 2.7 ms | |
| Verify a batch of 12, per ticket | 1.2 ms | |
| Verify a batch of 60, per ticket | 0.71 ms | |

```sh
cargo run --release -p coreguard-tickets --example ring
cargo run -p coreguard-testbed -- run scenarios/tickets-small.toml
```

`scenarios/tickets-small.toml` has 99 validators, of which the 3 busiest proxies crash and 10 others
are cut off for a tenth of the window. The busiest slot has 1.21 times the window's mean number of
forwards before the faults, and 1.30 times after them. `scenarios/tickets.toml` is the same at 1,023
validators; see performance.

## Link emulation

`cargo run -p coreguard-testbed --example link_accuracy` measures the emulation on real sockets, and fails beyond
10%. These are the ranges of three runs of a development build, on a busy 32-core AMD EPYC host:

| Setting | Measured |
|---|---|
| 10, 100 or 500 Mbit/s, either direction | 1.5% to 2.0% less UDP payload; headers are 1.9% |
| 15 ms round trip | 15.4 to 15.7 ms |
| 30, 85 or 180 ms round trip | 0.3 to 0.7 ms more |
| CPU of sender and receiver together at 500 Mbit/s | 8.2% to 10.5% of one CPU; 6.6% to 9.5% without emulation |

## Python

```sh
cargo build --release
target/release/coreguard devnet --dir devnet --validators 24 &
python python/benchmark.py target/release/coreguard devnet   # once the devnet is ready
```

Milliseconds from reading the file to the verified receipt, including the handshake: the median and
range of five, alternating with the CLI. Both check the report. The clients and 24 validators share four
CPUs of a host that is busy with other work, so compare within a row.

| File | Python | CLI |
|---|---|---|
| 1 KB | 40 (31-60) | 26 (22-35) |
| 12 MB | 807 (561-1,126) | 246 (225-325) |

With `report_check=False`, 12 MB took 312 ms (292-349). The check's CPU time grows with the network:

| File | 24 validators | 99 | 1,023 |
|---|---|---|---|
| 1 KB | under 1 ms | 1 ms | 11 ms |
| 12 MB | 0.26 s | 0.48 s | 2.0 s |

A follower returned 100,000 past packages in 35 s from a cold start, and a live one about 0.1 s after
its builder had the receipt.

aioquic's CPU time is per datagram, so the client uses 16,000-byte datagrams on loopback. The 1,452-byte
datagrams of other paths added about 400 ms to a 12 MB upload.
