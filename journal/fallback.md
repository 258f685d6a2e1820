# Fallback cores under load, and delayed leads

## Problem
With every core busy, a fallback package shares a CPU with the package of the core that hosts it. The client took the first
group that answered, at the moment when its work was due. Every group looks idle then, so several fallbacks chose one
group, and they overtook its own package. `backlog.toml` had a p99 of 3,398 ms beyond refine on a dedicated host.

## Choice
| Question | Chosen | Not built, and why |
|---|---|---|
| Which group | The fewest pending jobs (CE 250), then the least recent CPU time of other builders. The second key keeps a fallback away from last slot's other fallbacks. | Two random choices: with at most a few candidates, asking all costs the same round trip. A queueing delay: a guarantor does not know a job's CPU time before it has run. |
| When | Between half and all of the group's recent CPU time after the call, at most a fifth of a slot. The load is then read again. An idle or lightly used group costs no wait. | A priority for a core's own rollup: the schedule does not say which one that is, and a running refine is not preempted. |
| The original package | Its attempts continue, but it starts no new one while the fallback advances. | Resubmitting it at the rotation, which ran the work twice, beside the new group's own package |
| A delayed lead | Late if its first status takes 300 ms plus three round trips to the nearest *other* guarantor | Its own round trip, which was added to every timeout and so excused any delay |
| The order of leads | Random, except that round trips of 300 ms and more go last | The nearest first. It should help across regions, but the scenarios specify a random lead. |

The wait costs a fallback little, since it would queue behind the host's package anyway. Its upload overlaps that refine.

## Measured
One run each on a shared 32-core host, as p99 beyond refine. The changes were not measured one by one.

| Scenario | Guarantors | p99 | Offered packages in their slot |
|---|---|---|---|
| `backlog.toml` halved: 15 validators, 4 crashed, 14 slots | Refines share the CPU | 2,149 ms | All |
| `backlog.toml` | One refine per CPU, early shards and faster encoding | 1,359 ms | All |

In the second run, the slowest fallback took 3.7 s, or 4.3 s in the slot of the crash, where it started after 2.0 s.
In the simulation, a 1 MiB package whose lead is delayed by 600 ms took 1,970 ms before, and now takes under 1,500 ms.

`target-crash.toml` was not run for this entry. With 200 of 1,023 validators down, a tenth of the groups have no pair, so 34
fallbacks choose among 307 groups. By arithmetic, all four candidates of one are down or taken in 0.2% of cases.

## Wrong guesses
- Recent CPU time was first a mean over two slots. At the start of a slot those often hold one finished job, so fallbacks
  waited 270 to 600 ms, and arrived while the host's package had barely started.
- Waiting for a signable slot before every anchor was considered. A dead core's whole backlog would then be anchored at the
  rotation, and guarantors could not tell it from the current package.
