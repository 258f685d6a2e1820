# The lottery's last retries buried the packages

A run of 1,023 validators on one host showed it, with 2,046 tickets in an epoch of 60 slots. From three slots before the half-lottery point, CE 254 rose from 10,000 to 152,000 per slot, and in slot 24 no package met its slot.

**Cause.** Three kinds of request began together, and none yielded.

- Every ticket with a missing validator gets a second proxy between 86% and 87% of the window. Each filled its limit of 60 retries in flight within a second: 2,046 x 60 = 122,760.
- Where recipients answered, a proxy retried up to 500 times per slot, whatever its own load.
- From 90% on, every pair of validators without other traffic exchanges a probe. That is up to 523,000 streams in 4.8 s, at the start of a slot. The schedule had a fixed step per index, so 48 validators sent all of theirs within 0.5 s. The report did not name the probes; counting all streams in the simulation found them.

**Fix.**

- A proxy starts with 5 retries in flight, and each acknowledgement adds one.
- A ticket's retries are 100 queueing delays apart, and at most a hundredth of the window.
- A validator's probes are 20 queueing delays apart, and at most 0.4% of the window. They are spread over their whole period at any validator count.
- A missing validator may now get neither a retry nor a probe. From the decision time on, a proxy therefore reports it as responsive unless traffic to it has timed out, as the sender already did. Yielding can fail a ticket, but cannot make it `Delivered`.

| One second proxy's retries in slots 22, 23 and 24, on a virtual clock at 1,023 validators | Before | After |
|---|---|---|
| Recipients have a backlog (the gain of the limit in flight alone) | 60, 0, 0 | 5, 0, 0 |
| They answer, and the queueing delay is 4 ms (the gain of the pacing) | 400, 500, 123 | 12, 15, 9 |
| The same with 25 ms | 400, 500, 123 | 4, 5, 3 |
| Healthy, with 341 missing | 150, 191, 0 | 144, 197, 0 |
| Healthy, with 1,023 missing | 400, 500, 123 | 333, 500, 190 |

| The simulation of 72 validators with timers 30 ms late, of which 23 return at 90% | Before | After |
|---|---|---|
| Most CE 254 in a slot | 57 | 15 |
| Most status requests in a slot, before the probes were spread | 3,111 | 973 |
| The ticket | `Delivered` | `Unacknowledged` |

| The simulation of 48 validators on shared CPUs, with 96 tickets and 16 packages per slot: the slowest package of slots 23 and 24, in ms | 0.3 CPUs | 0.42 CPUs |
|---|---|---|
| Before | 3,594 and 1,368 | 1,374 and 333 |
| With pacing | 3,316 and 320 | 803 and 300 |
| With the probes spread too | 448 and 292 | Not run |

Each is one run, in which all tickets were delivered. Other slots had 200 to 600 ms. Pacing alone gained little there, because the probes were over before the first late timer was sampled. On 0.15 CPUs the packages alone overloaded the network, before and after.

**Tests.** `second_proxy_adds_few_requests_to_a_backlog`, `retries_slow_down_as_the_queueing_delay_grows`, `last_retries_and_probes_yield_on_busy_validators` and `probes_of_a_small_network_are_no_burst`.

**Cost.** If the proxies are busy and many validators return late, a ticket can fail that was delivered before. Those validators fetch it after the half-lottery point.

**Not shown.** The run at 1,023 processes was not repeated.

**Options that were not built.** `LoadMonitor::pace_background` would queue retries behind repair, and delay other polls behind them. Retries at the slot's batch time would leave only two attempts in an epoch of 60 slots, and none in a shorter one.

## Delivered although a throttled validator lacks the ticket

That report comes from a run in `../promise-check.md`, which predates the fix in "`Delivered` said too much" of `../tickets.md`. It did not repeat. Six simulated lotteries had one of nine validators at 1 Mbit/s, with queues of 50 ms to 60 s and packages of 1 to 4 MB. In two, it lacked tickets, and each of those had failed. In two testbed runs of 12 validators, one delivered all tickets to all, and the other failed all. A validator whose link passes no acknowledgement to the sender or any proxy in the window's last tenth still counts as unreachable, and `Delivered` names it.
