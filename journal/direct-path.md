# The direct path

## Problem
The second target needs 99% of all offered packages within 1 s, with 200 of 1,023 validators down. A receipt took seven trips, and every failure on the path was found by a timeout. `cadence.toml` and `cadence-crash.toml` failed in three of three runs ([chain-submitter.md](chain-submitter.md)).

Traces from 256 machines showed the causes. A crashed lead cost 2.1 s. After a rotation, a guarantor took 700 to 1,000 ms to resolve the parent. A block that was due just before the rotation was refused as `NotAssigned`. Twelve chains never caught up, because each `Overloaded` refusal told them to wait 1.5 s.

## Decisions
| Question | Chosen | Not built, and why |
|---|---|---|
| Who judges the load | Each guarantor. If one refuses or is silent, the builder asks one that has admitted the package to share it. A share is admitted at any load, so all three have what any one admits, as with a lead. | One judge that the builder names: a builder would name nobody. Announcements between guarantors: the receiver cannot tell whether the builder's copy is still coming, so it needs a timer. |
| Retries | Through a lead, with the existing failover. Only the first attempt at a group is direct. | Direct retries, which would upload three copies to an overloaded group each time |
| Who verifies assurances | The builder, in batches as they arrive. A guarantor does only if the builder still waits 300 ms after the quorum, or if one of eight sampled forwarded assurances is false. | |
| Which assurances a guarantor sends | Its own at once, and the others' at its quorum. So one stream is enough for a receipt. | Only its own: a builder that reaches one guarantor would wait for the 300 ms. |
| Knowing the groups | A status probe of each used core every 400 ms, and of the next group from 3 s before the rotation. A fallback counts only if it has answered since the home group fell silent. | Transport pings, which do not show that a restarted member cannot sign. Comparing loads before each small package, which takes two round trips. |
| The parent after a rotation | The builder sends its guarantee along. For a root it replaces the lookup. For a hash it only starts the fetch, because another report may claim that hash. A chain's child for another group waits for that guarantee, and so names a root. | Refining on an unconfirmed mapping: the result would enter the cache, where it corroborates the child's own mapping. |
| A package just before a rotation | It goes to the next group, which holds it until its slot. | Admitting it in the old group's slot of grace, which changes a signing rule |
| A pair with a slow member | After three receipts that take 1.5 times the chain's lower quartile, new blocks go to a fallback core. | Hedging each late block, which adds duplicates exactly when the network is slow |

The second route, through a validator near the builder, is in [aggregator.md](aggregator.md).

## Each change by itself
**Simulation** (`chains/cadence.rs`, `print_latencies`, a3ba47f9 with temporary switches): 30 validators in three regions, ten rollups with 100 KB every 500 ms and 100 ms of refine, four seeds. Six validators crash, among them two of core 0, and a rotation follows. Cells are p50 / p99 in ms, and the number of blocks above 1 s. Each row turns one change off.

| Chains | Healthy, of 168 | At the crash, of 272 | A fifth down, of 504 | At the rotation, of 80 |
|---|---|---|---|---|
| All on | 332 / 517 | 16 late | 371 / 533 | 405 / 607 |
| A lead in place of three copies | 345 / 544 | 23 late | 387 / 598 | 429 / 681 |
| No guarantee sent along | 332 / 517 | 15 late | 372 / 535 | 404 / 580 |
| No early switch to the next group | 332 / 517 | 16 late | 371 / 533 | 406, 2 late |
| No fallback by the probes | 332 / 517 | 27 late | 367 / 543 | 403 / 645 |
| All four off | 345 / 544 | 32 late | 380 / 603 | 418 / 753 |

| Single submissions that import by hash | Healthy | At the crash | A fifth down | At the rotation |
|---|---|---|---|---|
| All on | 335 / 517 | 19 late | 370 / 537 | 519 / 716 |
| A lead in place of three copies | 352 / 546 | 27 late | 384 / 601 | 582, 1 late |
| No guarantee sent along | 335 / 517 | 19 late | 370 / 535 | 564, 1 late |
| No early switch to the next group | 335 / 517 | 19 late | 370 / 537 | 504, 1 late |
| No fallback by the probes | 335 / 517 | 19 late | 387 / 809 | 521, 1 late |
| All four off | 352 / 546 | 31 late | 398 / 877 | 562, 3 late |

The probes still run with all four off, so that row is better than the code before. The shorter retry after `Overloaded` was not measured by itself. Leaving a slow pair has only its test.

**Wrong guesses.** Two trips fewer gain only 13 to 17 ms at the median and 27 to 65 at the p99, because the nearest of three guarantors is usually close. The copies matter because no member is a single point of failure. A guarantee that is sent along gains a chain nothing here, since the parent's shard has already arrived. It is kept for imports by hash, and for a full network whose shards are late.

## On processes
`--mtu 1452`, a tmpfs, no LTO, and one host of 32 CPUs on which compilers ran at a lower priority. All five runs passed. Cells are the p99 of all packages in ms, and the least share within 1 s of any checked phase.

| Scenario and class | Before, on an idle host | e630be17 | 0290e6e9 |
|---|---|---|---|
| `cadence-crash`, busy | 0.668 to 0.949 | 847, 0.9989 | 820, 0.9989; 870, 0.9968 |
| `cadence-crash`, light | 0.824 to 0.997 | 593, 1 | 532, 1; 526, 1 |
| `cadence`, every 500 ms | 1 | 542, 1 | 518, 1 |
| `cadence`, every 250 ms | 0.979 to 0.982 | 663, 1 | 636, 1 |

These commits also have changes to the scatter, the store and signatures. In the first run of `cadence-crash`, the slowest 2% of the busy class waited 376 ms for a CPU, which the validators shared with compilers.

On 256 machines, `target-cadence` went from 69 to 94% on time to 99.9% before the crash, with these changes and those of the scatter ([cadence-at-full-size.md](cadence-at-full-size.md)).

## Maximum packages
A large package is split: the two nearest guarantors get alternate parts, and forward them to the others. All three stream assurances. It needs three connected members, and after any failure it starts again at a lead. A dead member that nobody has noticed thus costs about 700 ms more than before.

| Not built | Why |
|---|---|
| Each half as fast as its path allows | The faster guarantor would take nearly everything, and its two copies would take twice as long. |
| Two contiguous halves | The second could be hashed only after the first is complete. |
| Sending a failed half again | A faulty member can also withhold or alter what it forwards, so the fallback to a lead is needed anyway. |

**Simulation** (`bundle_regions.rs`, `print_receipts_of_split_uploads`): 12 MB, nine validators, 30 random placements. Cells are ms to the receipt less refine, as median and maximum.

| Paths | The nearest lead | Halves |
|---|---|---|
| All 500 Mbit/s | 415, 592 | 402, 600 |
| A quarter of them at 100 to 260 Mbit/s | 591, 1,108 | 492, 715 |

**A sample** (`target-internet --sample-groups 3 --slots 7`, a3ba47f9, a busy host) has even paths. Two runs each gave these times in ms less refine. They are too few, and too noisy, to show more than that nothing got slower.

| Class | Through a lead: median, p99 | Halves or copies |
|---|---|---|
| `data`, which is split | 935, 959; 986, 1,343 | 881, 1,001; 860, 941 |
| `imports`, whose short upload is copied | 1,023, 1,099; 1,112, 1,294 | 943, 1,036; 932, 997 |

The probes cost every builder three requests per core and 400 ms. In a `full-count` of 342 processes, they and the streamed assurances first raised a validator's executor from 46 to 55 ms per slot. So the probes pause between packages that are far apart, and relayed assurances are streamed only near the quorum.

## A test that could not fail
The first test of a false quorum bounded the builder's latency, and passed without the sample of forwarded assurances. In a small network, the real quorum arrived regardless. It now requires that a guarantor sends its certificate before the 300 ms have passed, which takes 382 ms without the sample.

## A slowdown in two steps
Once a guarantor pushed all shards for a late cosigner, a member with 250 ms more delay raised a chain's receipts only from 410 to 640 ms, which is below the threshold. They rose to 900 ms 14 blocks later, for a reason that was not traced. By then the median was about 620 ms, so the chain stayed. The baseline is now the lower quartile. The simulation's slow member has 300 ms more delay, so that its first step exceeds the threshold.

## Open
- A group that loses its second member delays the blocks of about 2 s, of which detection takes up to 1.3 s.
- If all of a parent's guarantors are dead, its imports take 400 to 800 ms on 256 machines. A builder with the report check has the segments, and could send them.
- A builder that has just lost its path to two guarantors waits for `share_repeat_delay`, 500 ms, until the transport has noticed.
- An import by hash at a new group polls 128 validators.

## A builder on a slow link
The choice of three copies used the pacer's rate, which stays at `link_mbit` for an endpoint that sends to three peers. On a simulated link of 20 Mbit/s, each package of 1 MB so took 1.3 s, where one copy takes 0.4. A chain above a third of its link could never keep up, which may be what happened to the starved builders [on 256 machines](cadence-at-full-size.md).

The choice now uses the sum of the three paths' rates, and every package after the first takes 0.54 s. The first still takes 1.1 s, and so does each run of the CLI. A path learns its rate only from loss, so a link whose queue holds all three copies is not noticed. No run on processes has tested this.
