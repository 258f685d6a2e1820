# An overload that outlasted its cause

## Problem
In `cadence-relays.toml`, 306 validators were on time until a burst saturated the host. Then 27% got a receipt, and none was on time 30 s later.

## Reproducing it
| Rig | Result |
|---|---|
| 306 processes on 6 CPUs, with a seventh of the load | Useless: with 1 s slots, their background work alone fills the CPUs |
| The whole load on 6 CPUs, with 6 s slots | The burst takes 33 of 36 CPU-seconds per slot, and nothing is late |
| The same with 3.5 s slots | Saturated before the burst, so it shows no recovery |
| Simulation in which processes take turns in order of arrival, 48 and 144 validators | It recovers within two slots. Every timer is late, so every node sheds load. |
| **The same, but the process that has used least goes first**, 72 validators | It collapses as the real run does |

So the order of the kernel's scheduler is part of the fault. It serves the idle assurers at once and starves the relays, and only the guarantors' measure of the relays can
show the overload. That measure had three faults.

1. It was taken when the relays answered, and expired after two slots. The slower they were, the longer there was none, and leads admitted everything meanwhile.
2. Its scale was made for 6 s slots. With 1 s slots, a lead admitted one package at a time only once relays took 2.3 s.
3. One quick answer replaced a slow one. All leads then admitted their backlogs together, which filled the relays' queues again.

The other traffic follows from that. With a low measure, late imports fall back to shards and to lookups, and repair and seals run at full speed, beside the starved relays.

## Options
Simulation with 72 validators on 2.7 CPUs, 24 packages per 1 s slot, and three times that for 12 slots. Each cell is one seed. "After" starts 7 slots after the burst.
"Blind" ignores timers altogether, as if the scheduler were perfect for idle processes.

| | Receipts in the burst | On time after | Blind: receipts; on time |
|---|---|---|---|
| Before | 40%, 21% | 1%, 0% | 15%; 0% |
| An unanswered scatter counts by its age | 65% | 100%, from the 7th slot | 33%; 3% |
| The scale follows the slot | 43% | 0% | |
| Both | 69%, 66% | 100%, 100% | 58%; 2% |
| Both, and a peak decays over 2 s | 72% | 100% | 47%; 43% |
| **Both, and a peak decays over 4 s** | 74% | 100%, from the 2nd slot | 67%; 100% |

The last two rows replaced the last sample by the peak. The final code keeps both, and has a fixed decay time, so that 6 s slots change little.
`overload/saturation.rs` runs it with the ledger and a burst of 15 slots. With four seeds, 66 to 76% got a receipt in the burst, and 100, 100, 100 and 97.6% were on time after it.
With the earlier measure, two seeds gave 6 and 11%, and 0 and 1%. The test requires the scenario's 99% with its one seed. Seed 4 misses that, and the cause of its three late packages is unknown.

## On processes
631bfa39 and 81cbc697 ran alternately on an otherwise idle machine with 32 cores, built without LTO. The commits also differ in the uplink's fix and in CE 240.

```sh
target/release/coreguard-testbed run scenarios/cadence-relays.toml --mtu 1452
```

| Commit | On time before the burst, at least 0.99 | With a receipt in the burst, at least 0.5 | On time after it, at least 0.99 | Eligible packages without a receipt, of 6,300 | Peak mean MB |
|---|---|---|---|---|---|
| 631bfa39 | 0.9991 | 0.181 | 0.114 | 1,585 | 91.0 |
| 81cbc697 | 1 | 0.847 | 0.9994 | 147 | 81.7 |
| 631bfa39 | 1 | 0.421 | 0.329 | 1,376 | 94.7 |
| 81cbc697 | 1 | 0.879 | 0.962 | 120 | 81.9 |
| 631bfa39 | 1 | 0.294 | 0 | 2,807 | 100.5 |
| 81cbc697 | 1 | 0.829 | 0.805 | 162 | 83.9 |

The collapse is gone, but **the scenario fails in all three runs**. Two miss the bound after the burst, and each violates invariant 6, which requires a receipt for every eligible package of a run without faults.
The validators take 24 of the 32 CPUs on average, so the path has to become cheaper too. These runs were not profiled.

## Not shown
- `long-outage.toml` has not run with this change.
- The simulation's costs are guesses. It charges nothing for refine or for builders, and its sockets never overflow.
- Background work grows with a network's age, whatever the load. With 6 s slots, the same packages took 21 CPU-seconds per slot at first and 27 to 30 from slot 20 on, when
  the monitors' surveys (CE 232 and 242) had started. Compare a run's late slots with a run that has no burst.
- Shards that are pushed directly give no such measure.

## Without relays
Once small shards went directly, the same simulation was run with `ShardRelay::Never`. It collapsed too. One seed each:

| | Receipts in the burst | On time after |
|---|---|---|
| Calls | 39% | 0.8% |
| Direct replies count as queueing delay, and lengthen the retry of an overdue call | 42% | 0.8% |
| An overloaded validator takes an imported root from its own store, if the delay is 10 ms | 66% | 96.8% |
| **The same at any delay, and no aggregators in an overload** | 67% | 95.2% |

**Wrong guess: that the missing measure was the cause.** Counting streams by kind showed up to 6,100 CE 205 lookups per second, against none before the burst. The overload delays the comparison of listings, so validators
stop counting as synced. Each import by root then polled 24 or more peers although its guarantee was stored, which delayed the listings further. A stored guarantee of a root can at worst cost a retry.

For six slots after the backlog had drained, repair and listings still held the queueing delay at about 10 ms, and one package in 20 took 1.0 to 1.3 s. After the later cuts of the cost per package, seeds 1 to 6 have 99.2% to 100% on time. Which change did that was not traced.

On processes, `cadence-relays` passed with relays and without, once each (`direct-or-relayed.md`).

## The second wave
When the ledger's messages became calls, the test without relays fell to 94 to 99% on time after the burst, in four seeds. The backlog had drained by the sixth slot, and packages were late again from the ninth. Four seconds after the last slow reply, every validator's measure had returned to zero, and all of them caught up with their listings and repairs at once. The earlier code had the same wave two slots later, at the end of the measured range, because its ledger caught up later.

| Attempt, in virtual time | On time after the burst, by seed |
|---|---|
| Takeovers wait while replies are late | 94 to 99%. The replies' delay was zero during the wave. |
| A guarantor with late timers postpones its duplicates | 84 to 100% in four variants. Those that wait after the quorum leave more to repair. |
| Background requests three times as far apart | 91 to 100%. A delay of zero paces nothing. |
| **Background work also yields to the mean delay of the last 13 s** | 100% in five of five seeds, and the same with 38 s |

**Wrong guess: that duplicate pushes were the cause.** They rose by 45% during the wave, but followed it.
