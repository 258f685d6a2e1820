# Builder failover and fallback cores

## Problem
A builder knows nothing about faults. Its lead may be dead, paused, throttled, lying or about to rotate out, and the receipt is still due within the 6 s slot. One timeout cannot separate these: a healthy 12 MB package with a long refine takes seconds, and a dead lead should be left in less than one. With a third of the validators down, 26% of the groups have no signing pair, and no choice of lead helps.

## Choice
The lead sends a status every 250 ms. `Failover` (`crates/client/src/submit/failover/`) is a state machine over those statuses and time. One attempt is healthy at a time; a late one keeps running while the next starts.

The options below were rejected by arithmetic. They were not built or measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How many leads at first | One | All three: the builder's upload triples, from 0.19 s to 0.58 s for 12 MB at 500 Mbit/s, on every package. |
| When a lead is dead | 750 ms of silence plus a round trip: three missed statuses | The transport's own detection, which fails a dial after 4 s and a stream after 10 s. It still makes later attempts fail at once. |
| What happens to a late attempt | It is kept | Cancelling: on a busy host a late attempt is often the one nearest to its receipt. A second lead already has the bundle from sharing, so keeping both is cheap. |
| A slow upload | Cancelled when its rest would take over a third of a slot | Keeping it: 12 MB at 10 Mbit/s takes 9.6 s, and shares the builder's link with its replacement. |
| The builder's own link is slow | A further upload is cancelled only if it is under half the rate of the last cancelled one | Cancelling every slow upload, which never finishes on such a link |
| Rotation | Healthy attempts continue; further ones go to the new group | Resubmitting everything below `Signed` at the boundary. The old group may sign for one more slot, so that would run each package in flight on six validators. The stall rule resubmits the ones that need it. |
| Which fallback core | Probe the own group every 400 ms (CE 209) until there is a guarantee; if it is down, probe all fallback groups at once | Trying cores in turn: about 2.3 s per dead group, so the third core's turn starts 4.6 s into the slot. Falling back on elapsed time alone: a long refine would certify duplicates. |

Later changes are in `fallback.md`, and for anchoring again in `outcomes.md`.

## Measured
One run of `scenarios/dead-groups.toml` scaled to 99 validators, 33 rollups, 32 crashed and 22 slots. It used a development build on one 32-core host that was shared and heavily loaded. The scenario's own size, 225 validators, was not part of this run.

| | |
|---|---|
| Packages certified within their slot | 726 of 726 |
| Of those, ineligible: no signing pair of their own core stayed up for the slot | 126 |
| Time to receipt of the eligible ones: p50, p99, maximum | 98, 870, 950 ms |

The p99 is close to the silence timeout plus the median, which is what a lead that has just crashed should cost.

## Wrong guesses
- The first state machine abandoned an attempt after 4 s of silence, to force a new dial. The transport already probes dead peers and replaces their connections, so the rule was removed before it ran.
- The first upload projection used any count. A lead resolves imports before it reads the upload, so a slow lookup would have looked like a rate of zero. Only a count that has advanced between two statuses is judged now.
- The example rollup first anchored at the current slot and committed to those bytes. Started together with its 6 validators, it anchored at slot 0, which none of them signs, and its first block came in slot 16, after the window had ended. With `wait_for_signable_slot` it came in slot 1, and 20 blocks took 20 slots while each validator and the builder were killed in turn.

## A restart beside a dead guarantor
`simulation::guarantors::restart_beside_a_dead_guarantor_costs_less_than_a_slot` took 21 s, a whole rotation, although
`submit_work` already asked the group before it anchored. Its one probe used the connection to the restarted guarantor's
previous process, failed, and was taken for a second death. It now repeats the probe for up to two slots. Each
submission also probes its group in the background, so that the next one knows of a member that was never its lead.
Probing before every anchor would also cover a death that the client has not seen, but costs every package a round trip.

## Two guarantors that claim to refine
Two attempts in `Refining` were trusted without limit, because one of two should be honest. That holds neither for two faulty members of a group, nor for one member each of two groups,
and they kept a builder from the next group until its signing window ended. Only members of one group now confirm each other, and an attempt that still refines a slot after the rotation is late.
