# Shards go through the nearest guarantor

## Problem
On 256 machines, the fastest 90% of the packages spent 199 ms between the second signature and the receipt, against a limit of 110. The plan was to shorten the assurer's commit and its hand-overs between threads.

**That guess was wrong.** A model with nothing but the trips, the links and a commit of 3 to 17 ms already takes 169 ms. The limit lets each shard leave the signer that is nearest to its assurer. Equal thirds send most shards between regions, and 682 of them are one short of the quorum, so it also waits for the most distant guarantor.

## Model
600 placements in the second target's three regions, with its two classes, links of 500 Mbit/s, aggregators and exponential noise. Cells are the mean and the p99 in ms from the second signature to the receipt.

| Who pushes a shard | Healthy | A fifth down | Healthy, no aggregator | Pushes per shard |
|---|---|---|---|---|
| The owner of its third | 169, 250 | 209, 319 | 211, 313 | 1 |
| The same, the most distant assurers first | 168, 247 | 206, 315 | 210, 308 | 1 |
| The same, the nearest first | 169, 252 | 212, 322 | 213, 318 | 1 |
| Also a guarantor that the triangle inequality shows to be nearer | 143, 230 | 196, 295 | 156, 305 | 1.35 |
| Only that guarantor | 143, 231 | 196, 292 | 155, 304 | 1 |
| **The nearest guarantor** | 140, 240 | 195, 253 | 151, 277 | 1 |
| The one whose push would arrive first, given the builder's region | 140, 244 | 191, 255 | 174, 309 | 1 |
| All three | 142, 233 | 203, 264 | 155, 257 | 3 |

The order of the pushes gains nothing. The nearest guarantor gains as much as pushing everything three times, and its choice does not depend on the package.

## Design
Before each refine, a guarantor sends the other two a call of CE 239. It has the least round trip to each validator, the sender's queueing delay over 13 s, and the validators that it *claims*. It claims one if its round trip plus four queueing delays is 40 ms below the owner's.

| Question | Chosen | Not built, and why |
|---|---|---|
| How the three agree | They need not. An owner omits only what another has announced. | All derive the division from the three tables: one that lacks a table leaves shards to nobody. |
| How it travels | A call without a reply. Release 0.4.0 refuses it, announces nothing, and so keeps its third. | A group update: 0.4.0 ends the stream at an unknown one. |
| When it applies | At each push, by the latest claims. They hold for two slots, and a new group's first package has equal thirds. | A division per job, with the previous claims kept (the first version): it duplicates a package's claimed shards at each change. |
| Which shards | Those whose third leaves the claimer's link within 50 ms | Long shards: the uplinks limit them, so equal thirds are best. |
| A starved guarantor | Its delay moves its third to the others, once it exceeds theirs by 10 ms. | The latest delay: one pause would move all shards twice. |
| An overload | Nobody claims while replies are late. | |
| A false claim | The former owner is the first backup, and its takeover is not charged to the retry budget. | |
| Timeouts | Another's shard is not overdue before the round trip to that guarantor, or to its assurer, allows. An owner also keeps every 16th validator. | The median of the own pushes alone, which are now the near ones |

A healthy network of one region sends no such call.

## Aggregators by the least round trip
A guarantor named the aggregator to each assurer whose smoothed round trip exceeded 50 ms. In `repair-full-count` on 32 machines, which has no distances, busy CPUs made that 8,000 to 200,000 further datagrams per slot. It now uses the least round trip. Claims also remove most of those datagrams between regions, since only a distant assurer sends one.

## Results
**A sample** (`cadence-sample --sample-groups 3 --slots 4 --mtu 1452`, one idle host of 32 CPUs, no LTO) ran three times in turn with each variant of one build. Each run has 72 packages of three groups in fixed regions. Stand-ins are no aggregators, so the last column of the model applies. The hypervisor withheld up to 5% in the first runs.

| Per run | Equal thirds | Claims |
|---|---|---|
| From the second signature to the receipt, mean ms of the fastest 90% | 250, 250, 239 | 186, 179, 178 |
| Heavy packages, p50 | 463, 455, 432 | 415, 408, 402 |
| Heavy packages, the slowest | 591, 575, 538 | 471, 451, 452 |
| Light packages, p50 | 302, 299, 282 | 212, 199, 199 |
| Shards stored per validator and slot, of 4,080 | 4,484, 4,496, 4,533 | 4,087, 4,081, 4,082 |
| CPU ms per slot of the executor and the pool `short` | 1,385, 1,389, 1,007 | 1,260, 1,031, 1,004 |

Equal thirds had caused a tenth of duplicates, by takeovers from a distant guarantor. The CPU time follows the hypervisor, and the only pair of runs without any withheld time is equal.

**Simulation** (`chains::cadence::print_latencies`, 30 validators, four seeds, virtual time). Cells are the p50 and the p99 of chains in ms. A quarter of the healthy blocks precede the first claims.

| | Healthy | A fifth down | Across a rotation | Late at the crash, of 272 |
|---|---|---|---|---|
| Equal thirds | 331, 515 | 371, 530 | 407, 619 | 13 |
| Claims | 318, 439 | 370, 437 | 383, 539 | 13 |

`shard_claims.rs` tests a distant, a silent, a starved and a lying guarantor. Without claims, its tests of the first and the third fail.

**Costs.** A guarantor sends two calls of up to 3 KB per package, and keeps the latest of each co-guarantor. One guarantor can now have most of a package's shards, so its failure leaves more to the takeover. Maximum packages and relayed shards keep their thirds. Neither they nor a recovery were run with this change, and the change to the aggregators has no test and no run of its own.

## What stands in the way
- The model leaves 140 ms, and the real machines added 30 to it: about eight wake-ups of executors that each sleep up to 4 ms, and the timers of the emulated links.
- Half of the groups have no guarantor in some region that the quorum needs, and with a fifth down it needs five of six live validators.
- The rule for a starved guarantor has only a test with a forged delay. No run on starved machines has shown its gain.
