# Late timers on machines that are half idle

## Problem
In the first run of `target-cadence` on 256 machines, leads refused 1,721 packages as `Overloaded`, while the machines were 52% busy. The hypervisor took 20% of their time, in pauses of tens of milliseconds, so timers were late.
A package that was two slots old needed a queueing delay below 4 ms, so a chain that had fallen behind never caught up.

## Options
| Option | Verdict |
|---|---|
| The minimum of the recent lags, as in CoDel | Not built. A saturated scheduler also wakes some timers at once. |
| Idle time from `/proc/stat` | Not built. It misses a container's quota, and the simulation has none. |
| **The assurers' reply time overrules the timers** | Chosen. It is the quantity that an overload harms. |

Scatters of small direct shards now feed the measure that only relays fed (`limits/reply_delay.rs`), with 500 ms as the healthy time, and counting only reachable validators.
While it is below 4 ms and no package in progress is 1.5 s old, a guarantor admits eight packages whatever its timers say, and four short uploads of old ones.
With relays, validators share CPUs, so late timers still count alone. So does a stalled commit.

`timer_lag.rs` makes every timer up to 41 ms late, and requires that a backlog is admitted. The second run on 256 machines had no such stall, but its machines were quieter.
