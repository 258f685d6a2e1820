# Measured paths

## Problem
Senders kept their configured rate. At a shared bottleneck 13% of the bytes were lost, `slow-links.toml` had a p99 of
9,876 ms, and a builder at 3 Mbit/s failed. A shard of 77 KB is acknowledged or lost before its connection can react.

## Options
`examples/slots` runs whole slots on simulated links in virtual time. Median ms until the quorum, and lost bytes, for
five slots with seed 1. The tunnels have 341 peers and an MTU of 1,452; the other cases use `--mtu 5800`.
The variants are in "Make BBR and receiver-paced shards selectable, for a comparison". All have the node-wide pacer.

| | `tunnel` | `tunnel-wan` | `shared-bottleneck` | `slow-links` | `jitter` | `wan-loss` (1%) |
|---|---|---|---|---|---|---|
| Previous controller | 2,184, 21% | 1,469, 13% | 2,021, 18% | 1,925, 13% | 854, 2.6% | 978 |
| quinn's BBR | 2,477, 45% | 1,595, 10% | 2,296, 22% | 2,226, 28% | 771, 2.6% | 1,341 |
| BBR, 12 MB initial window | 2,351, 47% | 1,595, 15% | 2,266, 31% | Connection closed | 718, 7.4% | 948 |
| Receiver-paced shards | 2,306, 35% | 1,478, 13% | 2,188, 13% | 2,150, 25% | 749, 0.6% | 1,127 |
| **Shared window (chosen)** | 2,037, 0.1% | 1,346, 0% | 2,142, 0.8% | 2,010, 1.9% | 681, 0.2% | 996 |
| Without the shared window | 2,257, 41% | 1,443, 14% | 2,125, 19% | 1,985, 24% | 685, 0.8% | 986 |
| Without yielding of shards | 2,037, 0.1% | 1,346, 0% | 2,085, 0.8% | 2,031, 4.6% | 748, 0.4% | 964 |

BBR learns nothing from one shard. Receivers granted a fixed rate; they cannot see a bottleneck that senders share,
and a grant costs a round trip. The shared window treats all shards as one flow. A batch is charged by its bytes over its
path's round trip, so near and far peers fit one window, and a charge expires, so dead peers hold nothing. Those were
the two reasons for which `traffic-scheduler.md` rejected a window. The gain is mostly in bytes: where loss costs no
CPU time, the previous controller was up to 6% faster.

## Why uploads stalled
- **quinn closes a connection at 1,024 gaps in a stream.** A bundle sent at 500 Mbit/s to a 250 Mbit/s peer 200 ms away
  loses every other packet. The simulation hid this until it ran at an MTU of 1,452. Data behind a gap now leaves quinn unordered.
- **quinn paces by the smoothed round trip,** which stays inflated after a queue has drained. A traced upload paused for
  240 ms on an idle link with a round trip of 10 ms. The engine now paces.
- **A lost last packet counted as a lone packet,** whose ping waits 600 ms.
- From the code: one round of loss cut a path to 5% and several cut the node to 31 Mbit/s, which is 3.1 s for 12 MB.
  Recovery was slow or absent above 4 to 5 ms of delay. The stalls on virtual machines were not traced.

## Wrong guesses
- **A fixed limit on queueing delay** stopped all growth once a path became longer. A probe now asks whether delay *responds*.
- **Taking the rate at the time of a loss for the link's** gave 110 to 160 Mbit/s on 200. It is now a percentile of several slots.
- **Plain growth until loss** happens while other nodes pause, and lost 5% in a test when they resumed. Most of it is now
  reverted when the queue returns.
- **5 ms of delay means a queue.** Between real processes a round's least delay is 5 to 15 ms, and nodes delivered a median
  of 95 Mbit/s on 200. A threshold of 15 ms corrects that, and raises the loss of `tunnel-shallow` from 3.9% to 5.6% and of the
  simulated `slow-links` from 1.9% to 2.5%.
- **Yielding at 96 KB** instead of 256 KB gained nothing, nor did "Let a critical stream keep its position" (one run each: 3,408 without, 3,700 with).

## With processes
`--mtu 1452`, new code only.

| Scenario | Host | p99 | Lost |
|---|---|---|---|
| `slow-links` | Steady; its hypervisor withheld 441, 184 and 1 CPU-s | 3,867, 3,481, 3,158 (bound 3,000) | 1.4%, 1.9%, 1.8% |
| `full-size-wan --slots 12` | The same | `data` 1,096-1,189, `light` 511-517, `imports` 2,163-2,353 | 0.2-0.3% |
| `shared-bottleneck` | Shared, 12 CPUs, three runs | All inside the slot | 0.5-0.6% |
| `jitter` | The same | Two passed; one missed the slot while a signing flush took 850 ms | 0.1% |

In `slow-links` a validator sends 40 MB per slot, which is 1.6 s at 200 Mbit/s, and an exporter sends more. The slowest
packages spend 1,400 ms on the bundle and 1,500 on shards. The slowest `imports` package of `full-size-wan` waits
1,250 ms for its CPU, and 800 to 970 ms for transfers.

## Slow builders
Statuses became rarer with a job's age, so after 6 s a builder started further uploads on the same link. A rotation also
discarded an unfinished upload, which doubled its time in the simulation. Admitting it early at the next group would change a
signing rule, so the former lead forwards it. With the real command, one late status still started uploads that never ended,
in four of seven runs at 2 Mbit/s; an upload that resumes now cancels them. The first attempt is still cancelled after
half a second to learn whose link is slow, which is a tenth of the transfer time at 20 Mbit/s.

`coreguard submit` of 12 MB to a `devnet` on a shared host, as a multiple of the transfer time. Only the last row has that last fix.

| Mbit/s | 2 | 3 | 5 | 20 |
|---|---|---|---|---|
| Before, one run | Timeout | Timeout | 3.70 | 1.35 |
| Three runs | 1.10 and two timeouts | 1.05-1.06 | 1.08, 1.39, 1.08 | 1.40, 3.42, 1.29 |
| Three or four runs | 1.05-1.19 | 1.05 | 1.08-1.09 | 1.27, 1.28, 1.28, 1.33 |
