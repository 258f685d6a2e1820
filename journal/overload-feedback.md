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

## Not shown
- `cadence-relays.toml` itself and `long-outage.toml` have not run with this change. One run of the first at 631bfa39, before it, on 32 contended virtual CPUs, collapsed in slot 1 and had 411 receipts by slot 90.
- The simulation's costs are guesses. It charges nothing for refine or for builders, and its sockets never overflow.
- Background work grows with a network's age, whatever the load. With 6 s slots, the same packages took 21 CPU-seconds per slot at first and 27 to 30 from slot 20 on, when
  the monitors' surveys (CE 232 and 242) had started. Compare a run's late slots with a run that has no burst.
- Shards that are pushed directly give no such measure.
