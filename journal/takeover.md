# One takeover rule, and what else shortens the scatter

## Problem
A guarantor had three rules for pushing another's shards before the quorum: half the third of an absent guarantor, a reserve from one
that had not signed, and rounds that doubled. In `rotation.toml` without imports, packages got their quorum 10 to 35 s after their
guarantee. The rounds were timed by the measured send rate, and a trace showed it at 5 to 25 Mbit/s at times on most validators, when only
five were throttled.

## Choice
A guarantor counts the assurances that it has or still expects. While they are fewer than the quorum plus a tenth of the validators, it takes
over half of the shortfall. It expects nothing from an absent guarantor, an unsigned one's shards until half of its own third has
answered, and anything else for twice as long as a healthy half takes. The floor of that time follows the configured `link_mbit`.

The rule's own gain in `rotation.toml` was not measured: the shared host was too busy, and the transport and the bundle path changed in
the same hour. In the sample below it changed nothing that one run can show (`imports` p99 1,440 before, with 8 slots, and 1,540 after).

## Switching mechanisms off
"Experiment: switch off the scatter's mechanisms one by one". `target-internet.toml` without tickets, `--sample-groups 3 --mtu 1452 --slots 7`,
on a 32-core VM, **one run each**. Milliseconds. The stages are means of two median `data` packages, and a p99 is the slowest of 5 or 10.

| | Median receipt: `data`, `imports` | p99 less refine | Refine waits | Encoding CPU | Signature to receipt | Other cost | Kept |
|---|---|---|---|---|---|---|---|
| Unchanged | 2,018, 2,361 | 1,232, 1,540 | 45 | 81 | 491 | 494 MB | |
| No early shards | 2,144, 2,442 | 1,377, 1,575 | 53 | 95 | 601 | | Early shards |
| No prefaulting | 2,096, 2,387 | 1,322, 1,515 | 54 | 128 | 481 | 344 MB | Prefaulting |
| No wait for a group commit | 2,068, 2,395 | 1,355, 1,516 | 64 | 84 | 516 | 180 flushes per slot, not 41 | The wait |
| Bundle shards during refine | 2,012, 2,327 | 1,261, 1,444 | 153 | 83 | 382 | 33 ms more executor CPU | No |
| The same, without their delay | 1,976, 2,358 | 1,338, 1,440 | 138 | 96 | 366 | | No |

**Wrong guess: that the idle uplink during refine is free.** The model below promised 120 ms. The scatter did gain 110, and refine lost
the same, because one CPU sends, receives and refines. `early-scatter.md` found the same with jumbo frames.

## Designs that were modelled and not built
A Monte Carlo model without CPU time: 500 placements in the three regions, 500 Mbit/s, 30 ms of coding, 75 of hashing, 10 to 40 at an
assurer, and guarantors that differ by 40 ms on average. Milliseconds on the path from the builder to the receipt, without the upload's transfer
time and refine.

| | Median | p99 |
|---|---|---|
| Any lead, shards after refine | 623 | 820 |
| The lead nearest to the builder | 592 | 754 |
| That, with each third ordered nearest first; farthest first | 614; 577 | 771; 741 |
| That, nearest first, with thirds agreed by distance | 559 | 766 |
| Bundle shards during refine, nearest first | 480 | 646 |
| That, with agreed thirds | 433 | 629 |
| That, with assurances straight to the builder instead | 466 | 610 |
| That, with signatures straight to the assurers instead | 475 | 646 |
| That, with the farthest 27% after the quorum instead | 534 | 743 |
| That, with 40 ms of hashing instead | 473 | 646 |

Nearest first is no gain: a near assurer can be served last and still answer first. Agreed thirds help the median, but the p99 belongs to
groups in the smallest region, which must cross the longest path whoever sends. Each of these needs a new exchange for at most 40 ms of the p99.

## What remains
About 490 ms from the signature to the receipt, of which the quorum's whole shards need 280 on the uplinks, starting about 70 before the signature. The rest
is the signature's trip, a round trip to the assurers, their commit, and the trips to the lead and the builder. A late package
also loses up to 230 ms of its refine to other cores' shards. Both need less CPU time per byte before another schedule can gain.
