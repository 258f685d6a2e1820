# Direct pushes or relays, and validators that are down

## Problem
From 300 validators on, every shard of up to 4 KiB went through a relay, which forwards every 430 ms with 6 s slots. In `cadence-sample --sample-groups 1`, the late
packages were exactly those whose shards were small enough: 610 to 730 ms from the guarantee to the quorum, against 220. At the second target a relay would also
carry 31 times the 15 Mbit/s of shards that a validator receives. Yet `full-count` collapses without relays (`shard-relay.md`).

## The rule
A relay saves no bytes and no signatures. It saves wake-ups, which matter only where hundreds of processes share CPUs.

| Option | Verdict |
|---|---|
| Measured load | Not built. The guarantors of all cores must agree, or relays have nothing to batch, and a switch under load is a feedback loop. |
| Measured round trips | Not built. Emulated regions on one host look like a real network, and a data center looks like one host. |
| **The roster's addresses** | All validators agree without a message. Relays are used if the median validator shares its IP address with 63 others. |

The median keeps one operator behind a NAT from switching the network. 64 is an estimate: four validators per machine are measured without relays, and 306 on one host with both.
A sample now spreads its validators over loopback addresses, so the stand-ins' relays were deleted. During an upgrade, the rows of old guarantors and the thirds of new ones cover 78% of the validators at once.

| One run each, on a busy 32-core host | Relays | Direct |
|---|---|---|
| `cadence-sample --sample-groups 1`, p50 and p99 in ms | 613; 1,086 | 553; 588 (4d65d582 before its rebase) |
| `cadence-relays` with calls: p50 and p99 of all packages, in ms | 608; 1,446 | 414; 2,013 |
| Its CPU-seconds per slot, and flushes per validator and slot | 19.9; 22 | 21.4; 65 |
| Its p99 to the final block, in s | 5.7 | 17.3 |
| Its three expectations | 100% each | 100% each |

The direct run had 254 loopback addresses. **Wrong guess: that 306 validators on one host need relays.** With calls, direct pushes cost 8% more and are 190 ms faster, but they bear the burst worse.
`full-count` has 2.7 times the pushes per second, and was not run without relays again. If it passes so, relays can go once 0.3.0 has.

With relays, a profile of the host before the burst had 46% of the validators' time in the executors, 26% in commits and the ledger's BLS signatures, and 21% in refine. No function but `memmove` exceeded 6% of the executors.

## Validators that are down
A scatter treated a dead validator like any other. Its push failed at once, was retried with backoff and charged to the retry budget, and kept the scatter alive for two slots.

- The plan now reads the transport's liveness every 100 ms. An unreachable validator is neither expected nor sent to.
- The scatter waits for it only during the first two slots of its outage, since it may be paused or restarting.
- An unreachable guarantor is absent. If a third leaves the uplink within 50 ms, the other two push all of its shards with their own. Large shards keep the count rule of `takeover.md`.
- Before the quorum, a failed small push is repeated after 30 ms instead of 250.
- A row whose relay is overdue is taken over at once, instead of a quarter slot later, unless the node measures a queueing delay.

In the plan's model with 201 known outages and an empty retry budget, the quorum takes one round trip, with one push per live validator. With 15 dead relays it takes less than four.

**Not solved:** a silent relay still costs twice the median reply time, and two silent relays in one row cost the first package a push timeout.
`forward_interval` stays, because it left the critical path when the guarantors began to stream assurances to the builder.
