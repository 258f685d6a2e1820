# Assurances through a validator near the builder

## Problem
An assurance returned to the guarantor that pushed the shard, and went from there to the builder. If the guarantor is in another region, an assurer near the builder answers by way of two long trips.

## Model
1,500 placements in the second target's three regions, with 120 ms from arrival to signature and 15 ms per commit. *Noise* adds exponential delays with a mean of 15 ms at each step.
*Hedge* means that the first two signers at once push the third's shards too. Cells are the p50, p90 and p99 in milliseconds.

| | Healthy | A fifth down | A fifth down, with noise |
|---|---|---|---|
| Through the guarantors | 372, 420, 512 | 415, 512, 520 | 539, 632, 748 |
| Hedge | 312, 410, 502 | 365, 502, 520 | 492, 610, 692 |
| **Aggregator** | 338, 372, 390 | 355, 418, 520 | 470, 556, 671 |
| Both | 258, 365, 390 | 355, 408, 520 | 453, 539, 636 |

The hedge adds up to a third to the pushes, and was built only for a late cosigner (`slow-cosigner.md`). Replies straight to builders would need 340 more connections per validator.

## Design
The builder names its nearest connected validator, if a guarantor's round trip is 50 ms longer. It dials 16 more validators every five minutes to have one in its region.
A guarantor that is more than 50 ms from the aggregator names it in its calls, and each assurer then sends it one more datagram. The guarantors' streams are unchanged, so a faulty aggregator only loses the gain.
An assurer sends one aggregator at most 25 assurances per second, so that builders cannot direct all cores at one validator.

## Results
`chains::cadence::print_latencies` in virtual time, with 30 validators and four seeds. Its blocks were shortened to 800 bytes and four exports, and the control mutes all aggregators. Cells are the p50 and p99 in milliseconds.

| | Healthy | A fifth down | Across a rotation |
|---|---|---|---|
| Muted | 329, 497 | 366, 527 | 407, 621 |
| Aggregators | 327, 384 | 352, 478 | 366, 562 |

The tail gains as the model says, and the median much less. **Wrong guess: that the unchanged test would show it.** With 30 validators, 100 KB make shards that are too long for calls, and only calls name an aggregator.
So small networks and maximum packages gain nothing yet. Stand-ins are no aggregators, so a sample shows no gain either. In an overload, queues make every validator look distant, so guarantors then name none.

## Only distant assurers answer it
On 256 machines each validator sent 620 datagrams per second to aggregators, beside 870 replies. An assurer's detour through its guarantor costs at most their round trip, and a near assurer is among the first to answer anyway. So a guarantor now names the aggregator only to assurers that are more than 50 ms away. In the second target's regions that omits about a third of those datagrams (computed).
