# The tail of the bundle transfer across regions

## Problem
In `target-internet.toml`, the second signer had the bundle after 379 ms (`data`) and 480 ms (`imports`) at the median, but after 870 and
692 ms in the slowest 2%. `target-internet.md` guessed at a busy uplink and at collisions on downlinks, without a trace.

## Method
A temporary patch of 130 lines logged each batch that a stream sent, each acknowledgement and loss with the three rate limits, each milestone
of a job, and each drop of an emulated link. A script drew one row per flow of a package's guarantors. It ran in two settings:

- **Simulation.** 51 to 60 validators in the three regions, every core loaded as in the scenario, in virtual time and without CPU cost. Refine and
  scatter are skipped. Three to five seeds give 300 to 510 packages per variant, the same for each.
- **VMs.** The scenario with 30 validators and ten packages per slot on eight 8-core VMs, `--mtu 1452`. It reproduces the full network: a p99 of 2,084 ms,
  0.71% of the bytes lost, and 368 and 425 ms until the second guarantor has the bundle at the median.

Times below are milliseconds until the second guarantor has the bundle, as mean / mean of the slowest 5%.

## What the traces showed
1. **Importers overflowed their own downlinks.** Requests were paced, distant ones first. Their replies then arrived together with those of the near
   holders that were asked later, after the link had been idle. Lost chunks cost round trips of up to 180 ms.
2. **A lost tail cost two and a half round trips.** A chunk is one burst on an idle connection, so a full queue drops its end. That happened in 28% of the
   `imports` packages on the VMs, and in 2% of `data`.
3. **On the VMs, 97% of the lost bytes are not lost on the emulated links** (4.8 of 163 MB in one run). The senders' tunnel devices count about as many
   dropped packets as QUIC does, and the socket reports no error. These are the slow `data` packages:

| `data` on the VMs, eight runs of several variants | Packages | Second guarantor |
|---|---|---|
| No burst of loss on the two hops | 368 | 348 / 530 |
| The same, with imports from another group | 169 | 383 / 592 |
| A burst of loss | 279 | 522 / 805 |
| A lost tail | 17 | 591, at most 1,131 |

A burst costs its hop about 100 ms. The lead cannot forward past the gap for a round trip, and a link of the same rate never catches up.
Which VMs are slow changed between runs, and their loss rose from 0.7% to 2% within half an hour, so single runs there resolve nothing under 40 ms.

## What was kept
| Simulation | `data` | `imports` | Its third guarantor | Lost |
|---|---|---|---|---|
| Before (builders also fetched the imports in this run) | 302 / 456 | 404 / 737 | 536 / 832 | 0.46% |
| Each reply has its own interval on the downlink (`segments/arrivals.rs`) | 297 / 457 | 380 / 573 | 436 / 660 | 0.04% |
| Other seeds, with a longer backlog before requests pause | 310 / 477 | 366 / 565 | 424 / 689 | 0.06% |
| Pings 12 and 48 ms after a long transfer | 312 / 495 | 363 / 530 | 417 / 614 | 0.04% |

In a network test, a lost tail at 180 ms now costs one round trip. Transfers under 96 KiB, such as the full network's shards, get no pings.
The largest window is now 10,240 packets, since a bundle with its parity exceeded the earlier 8,192 and waited for an acknowledgement.

**Slow downlinks.** A plan for 500 Mbit/s overflows a link of 200 before any reply shows it, and the retransmissions then occupy the exporters'
uplinks ahead of their chains. The longer backlog made that worse: `slow-links --slots 11` took 3,668 ms against 3,117, one run each.
Now only replies that no later one has overtaken count as a backlog, since the others wait for their holder. After such a backlog, a node that has
not received near `link_mbit` lately plans at its peak rate for 30 s. A second fetch of 3,072 segments at 200 Mbit/s lost 8.7 MB before, and under 0.8 now.

| Simulation, four in five links at 200 Mbit/s, 0.2% loss | `data` | `imports` | Lost, of the bytes of bundles |
|---|---|---|---|
| Planned at `link_mbit` | 1,032 / 1,823 | 1,022 / 1,653 | 13.8% |
| Planned at the peak rate | 959 / 1,601 | 969 / 1,367 | 9.9% |

## With processes
Eight VMs, old and new alternately. The new side also has other changes of the same hours. During these runs uploads on the VMs became several
times slower in the tail for both sides, so **they show no gain in the p99**, and only the lower loss of `slow-links` is consistent.

| 30 validators, `--mtu 1452` | Before | After |
|---|---|---|
| `slow-links`, 12 slots: lost | 5.9%, 6.4%, 6.4% | 4.8%, 4.8%, 4.4% |
| Its second guarantor for `imports`, mean | 1,104, 1,288, 1,260 | 1,102, 1,079, 1,080 |
| Its p99 | 3,214, 6,614, 4,771 | 6,023, 4,652, and no receipt for one package |
| The load of `target-internet`: second guarantor for `imports`, mean | 510, 604 | 522, 519 |
| Its p99 | 5,013, 6,111 | 3,674, 3,248 |

That package was due in the last slot, and its upload took 5 s. The other hosts had stopped their validators before its shards arrived.

## What failed
| Tried | `data`: without, with | `imports`: without, with |
|---|---|---|
| No stripes | 297 / 457, 304 / 456 | 380 / 573, 400 / 670 |
| The lead's share before the imports that it serves (two seeds; slowest three) | 288 / 403, 277 / 345 | 399 / 567, 439 / 643 |
| Long shares always below imports and above shards | 308 / 470, 312 / 495 | 367 / 568, 363 / 530 |
| The same on slow links | 938 / 1,490, 959 / 1,601 | 986 / 1,471, 969 / 1,367 |
| Imports requested so that they arrive after the extrinsics; packages with such imports | 333 / 497, 330 / 517 | |

- **Wrong guess: that the chain should precede imports.** The lead's uplink has the same work in any order, so a priority only moves the delay between the
  classes, and `imports` is the slower one. Hedging a chunk after 20 ms instead of twice its latency did not win that back.
- The last three rows are in "Give long shares a traffic class below imports, and try requesting imports after the extrinsics". The others were switches of a few lines.
- **Wrong guess: that receivers stall and overflow the emulated queue.** Their executors used 30 to 50% of the CPU, and that queue was mostly empty.
- **Sending bundles at `link_mbit` after the scatter had lowered the node's rate.** Half of the leads on the VMs started below 480 Mbit/s, and were 40 ms slower.
  Ignoring that rate changed nothing (450 against 444, one run each), so the tunnel is probably as slow as they had measured.
- **No shared window, a pacer burst of 16 ms, and 50 ms of slack** together gave 383 against 407, and tripled the loss to 3.5%.

## Not built
- **One ranged request in place of the chain and stripes.** Stripes save a fifth of the exporters' bytes and 100 ms of the tail, and a pull adds a trip to each hop.
- **A lead chosen by the path through it.** On paper it saves 42 ms each way for 2% of the placements, and delays the third guarantor.
- **Forwarding past a gap.** It would save up to a round trip for the third of the uploads that lose a burst on the VMs, and is the next thing to try.
  It needs unordered reads, offsets in each part, and hashing behind them. `bundle-paths.md` has the result.
