# The three-region target on 256 machines, and twice the load on 128

## The runs
One run each of `a5cf562`, on virtual machines with 8 cores. That commit lacks "Read a stream unordered only after an ordered read has blocked".
The figures of `6912f48` are from an earlier cluster, so the two were not alternated.

| `target-internet.toml --mtu 1452`, 256 machines | `6912f48` | `a5cf562` | Target |
|---|---|---|---|
| p99 less refine, worst class | 2,216 | 2,040 | 1,200 |
| Median less refine | About 1,400 | 1,212 (`data`), 1,313 (`imports`) | |
| Network executor, ms per validator and slot | 614 | 476 | 300 |
| Bytes lost | 1.0% | 0.76% | 0.5% |
| Memory | | 558 MB | 700 |

All 4,080 packages were inside their slot, and every invariant held.

## Where the time is
Means on the second signer, in milliseconds. The roofline is for the slowest placement.

| | `data`: middle fifth | Slowest 2% | `imports`: middle fifth | Slowest 2% | Roofline |
|---|---|---|---|---|---|
| Until it has the bundle | 379 | 870 | 480 | 692 | 330 to 395 |
| Refine's CPU time beyond 1,000 | 62 | 91 | 58 | 109 | 0 |
| Refine waits for the CPU | 83 | 276 | 93 | 237 | 0 |
| Encoding, its wait, and signing | 125 | 135 | 130 | 155 | 20 to 100 |
| From the signature to the receipt | 549 | 726 | 580 | 757 | 350 to 440 |

- **A late bundle is late three times.** The slowest packages' signers stored 217 other cores' shards during refine, against 32 at the
  median, and their executors used 130 ms against 41. A bundle that is 490 ms late thus arrives 900 ms later at the builder.
- **The tail of `data` is in the chain, not only in the upload.** The lead had the extrinsics after 200 ms at the median and 494 at p99. In the traces of two of the
  slowest packages, the lead needed 202 and 334 ms, and its co-guarantors 468 to 992. The simulation has no such tail (`bundles-across-regions.md`),
  since it has one package and no CPU cost. The likely cause is that a lead's or a middle's uplink also serves imports, which have
  priority, and that several senders meet at one downlink. That is inferred, not traced.
- **The profile is flat.** On one machine, beside refine and hashing, no symbol of a validator had more than 0.2% of the samples. The
  machines' tunnel used about as much CPU time as the four executors.

## What to try next
1. Trace the chain's tail with 126 validators on 32 machines. Let a chain that is behind precede the imports that its validators serve.
2. Have a guarantor that is still refining defer the hashing of other cores' shards, or the reverse, whichever has less slack.
3. One push format and fewer visits per connection (`executor-profile.md`), after which early bundle shards should gain 110 ms (`takeover.md`).

`waiting-signer.md` has the results of the last two.

## Twice the load
`target-double.toml --mtu 8900` on 128 machines **fails invariant 6**: one of 5,440 packages got no receipt in five slots. Its bounds hold, with 93.6% of `data` and
96.8% of `imports` inside the slot; `6912f48` had 33%, and 361 packages without a receipt. The p99 is 3,572 and memory 818 MB.

That package's lead signed after 1.6 s. One co-guarantor needed 2.4 s to send a first status and never had the bundle. The other kept the job
queued, cancelled it after two slots, and did so again. One rollup missed ten slots in a row, so a group with a starved member and a backlog does not catch up
within its rotation. Why that member was slow was not established.

## Twice the load again, at `b59e624`
One run on another 128 machines **fails both its bounds and invariant 6**: 6% of `data` and 10% of `imports` were inside the slot, and 226 of 5,440
packages got no receipt. Invariants 1 to 5 held. Slot 0, which has no backlog, already had a median of 2,770 ms. A validator's threads used 2.06 s of each 3 s slot
(refine and coding 1,215 ms, executor 460, assurer 179, background 163), and the machine's tunnel shares the same eight CPUs.

I suspected the changes since `a5cf562`, above all the waiting signer's duplicates and the catch-up order. So `bb048cc`, which has that commit's data path, and `b59e624`
ran in turn on 32 of the same machines, with 255 validators, 85 rollups and no tickets. Each cell is one run.

| | `bb048cc` | `b59e624` |
|---|---|---|
| 3 s slots: inside the slot, `data`; `imports` | 100%; 98.0% | 99.9%; 98.8% |
| 3 s slots: p99 less refine | 2,077 | 1,998 |
| 2 s slots: packages without a receipt, of 1,360 | 179 | 112 |
| 2 s slots: MB sent per validator and slot | 41.8 | 43.9 |

The later commit is no worse there. Both saturate once the validators' threads use about 70% of the slot, which is where the 128 machines were.
That suggests slower machines, but does not show it: the two commits did not alternate at 1,023 validators, and the earlier run's CPU times were not kept.
Either way twice the load has no slack at eight validators per machine. Coding (125 ms at 1,023 validators, 48 at 255), the executor (460 against 280)
and the lottery (about 300 ms in slots 1 and 2) are what 1,023 validators add, and a backlog that starts in those slots never drains.
[saturation.md](saturation.md) corrects the lottery's part, and has what followed.

## `full-size` on the shared host
`full-size.toml --slots 9` had a p99 of 997 ms at `ed3df63`, and 977 at `6912f48` directly afterwards, which has 590 on a steady host. The medians less refine were
about 845 and 765, with 345 and 290 ms from the signature to the receipt. One pair on a slow host cannot show whether that difference is a regression.

Three alternating pairs on a tmpfs then showed no difference beyond the noise. Compilers ran beside them at idle priority.

| Milliseconds less refine | `6912f48` | `ed3df63` |
|---|---|---|
| `full-size --slots 9 --slot-ms 3000`: p99 | 617, 698, 584 | 696, 830, 577 |
| Its slowest packages: refine's extra CPU time and wait | 154, 265, 114 | 201, 362, 111 |
| Its median `data` package: bundle transfer; signature to receipt | 217, 225, 221; 165, 185, 181 | 258, 232, 240; 173, 168, 167 |
| Its median `imports` package: the same | 254, 269, 258; 159, 151, 165 | 242, 230, 248; 184, 174, 154 |
| `fast-links --slots 12 --slot-ms 1500`: p99 | 152, 167, 171 | 181, 186, 170 |
| Its median for `data` | 140, 143, 142 | 118, 146, 146 |

The p99 of `full-size` follows the speed of refine on that host. About 20 ms moved from `imports` to `data`, as the removal of CE 240 predicts (`slow-sources.md`).
On a disk, the signature preceded the receipt by 260 to 300 ms and more, because 24 validators share that disk.

In `fast-links`, the lead has the extrinsics after about 30 ms and its co-guarantors after 55 to 75, against 22 on the wire. A trace showed no loss and no reduced rate, and hops of 2 to
3 Gbit/s whenever a validator received, forwarded and exported at once. One task drives all connections, and its profile is flat: all copies are 13% of the executor.

## The second start of 256 machines, at `75e3cba`
Four runs followed each other on one new cluster, and `target-double` then ran on half of it. They did not alternate with an older commit, so
differences from the first table include the machines. Every invariant held. [docs/performance.md](../docs/performance.md) has the latencies.

| `target-internet`, ms | `6912f48` | `a5cf562` | `75e3cba`, first run | Second run |
|---|---|---|---|---|
| p99 less refine, worst class | 2,216 | 2,040 | 1,911 | 1,886 |
| Median less refine, `data` | About 1,400 | 1,212 | 1,432 | 1,329 |
| Executor per validator and slot | 614 | 476 | 512 | 493 |
| Bytes lost | 1.0% | 0.76% | 1.13% | 1.13% |

**The tail is shorter, but the median, the executor and the loss are worse than at `a5cf562`.** The 11% that batch streams saved in samples does not show here.
Refine's CPU time is 2% longer, so these machines may be slower, but that would not explain the median. The candidates are the waiting signer's duplicates, the tail pings and the batches,
all of which came after `a5cf562`. No run separates them. An alternating pair across regions with at least 255 validators would, since fewer have shards too long for batches.

The second run's `data`, as means on the second signer:

| | Middle fifth | Slowest 2% | Roofline | Why the rest is there |
|---|---|---|---|---|
| Until it has the bundle | 412 | 661 | 330 to 395 | Paths between two machines fall to 100 to 260 Mbit/s (`bundle-paths.md`), and exports share the lead's uplink |
| Refine's CPU time beyond 1,000 | 85 | 137 | 0 | The stand-in has a fixed amount of work, which these CPUs probably do more slowly. Less that CPU time, the p99 is 1,741. |
| Refine waits for the CPU | 72 | 176 | 0 | The executor, and in a late package 127 other cores' shards instead of 31 |
| Encoding, its wait, and signing | 157 | 196 | About 100 | Blake2b alone needs 82 (`validator-cpu.md`), so the earlier roofline of 20 was wrong |
| From the signature to the receipt | 621 | 702 | 350 to 440 | It is 329 in one region with jumbo frames. Five trips, a loss of 1.1% that batches repair only after a round trip, and four times the datagrams make the difference, in unmeasured shares. |

The last row is now the largest gap, also at the median.

**`target-crash`.** The slowest 2% of `imports` wait 1,007 ms for the CPU during refine and 280 during coding, while their process refines for 1,810 ms. They probably share a guarantor with a fallback package.

**`target-double`** passes with 90.8% and 93.3% inside the slot, which is less than a point of margin, on machines that four runs had warmed. Deferral brought refine and coding from 1,215 to 865 ms per validator and slot,
and memory fell from 984 to 535 MB. The slowest 2% wait 1.5 s for a CPU.

## One host against `6912f48`
The two commits alternated on a steady 32-core host. Cells are the p99 of the worst class in each run.

| | `6912f48` | `75e3cba` | Target |
|---|---|---|---|
| `target-internet --sample-groups 3 --mtu 1452` | 1,695, 1,692, 1,649 | 1,262, 1,331, 1,260 | 950 |
| Its executor, ms per validator and slot | 332, 353, 293 | 274, 271, 263 | |
| `full-size-wan --slots 9 --mtu 1452` | 1,504, 1,553, 1,523 | 1,195, 1,209, 1,183 | 1,000 |
| Its `data` alone | 979, 1,005, 929 | 1,001, 1,054, 997 | |
| Its `light` | 456, 457, 457 | 424, 421, 424 | 500 |
| `full-size --slots 9` | 596, 637, 637 | 700, 626, 606 | 570 |
| `fast-links --slots 9` | 136, 134, 136 | 127, 115, 131 | 120 |
| `full-size-pvm` | | 720, 671, 693 | 700 |

`full-size` shows no gain, and the `data` of `full-size-wan` is about 40 ms slower. The median bundle of `full-size` takes about 18 ms longer in each pair, and that cause is not known.
