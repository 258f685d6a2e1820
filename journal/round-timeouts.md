# Round timeouts in a slow network

## Problem
On saturated machines, single blocks took 60 to 90 s, in up to 14 rounds ([repair-on-32-machines.md](repair-on-32-machines.md)). The simulation shows the same with slow disks or links: a round that needs 12 s made a block every 50 s.

By reading, there are three causes. A timeout grew by only 0.5 s per round. It began again at each height. And voters named another candidate every second, so with a slower round change several candidates got a quorum, split the contributions, and failed the round whatever its timeout.

## Decision
Each voter adds an extra time to all of its timeouts, and to the interval between candidates (`Backoff`). No message or rule of validity changes.

- It grows by half and 1 s after a failed round that shows slowness: the leader has proposed, or the round change has taken over 1.5 intervals.
- A decided round lowers it to twice its longest step, less 0.75 s. Nothing else raises it.

So a dead or silent leader adds nothing, and one fast block removes what liars have added. A liar that proposes and then stalls adds 1 s to each step of the next round, which costs time only if that leader is faulty too.

| Option, not built | Why |
|---|---|
| Exponential timeouts by the round's number | Leaders with full disks fail up to two thirds of the rounds without any slowness, so the expected time would diverge. |
| Start at the round that decided the parent | The next height then decides in round zero, and the one after it starts low again. |
| A median of recent blocks | A third of liars lead two of three blocks in a quarter of the cases, and could raise it without failing a round. |
| Fetch missing entries from other voters | That transfer is 2.2 s for 340 voters at 500 Mbit/s, by calculation, and one or two failed rounds now cover it. |

## Results
Virtual seconds, with 12 validators and `block_ms = 1000`, from `timeouts_adapt_to_slow_disks_and_links_and_return_to_normal`. The mean is of blocks 3 to 12 after the change.

| Sync | One-way delay | One round | Mean before | Mean after | Longest before | Longest after |
|---|---|---|---|---|---|---|
| 1.5 | 0.01 | 6.1 | 10.6 | 6.8 | 12.0 | 12.2 |
| 3 | 0.01 | 12.1 | 50.4 | 16.3 | 54.3 | 40.5 |
| 0 | 1.5 | 9.0 | 45.1 | 9.0 | 80.5 | 17.2 |
| 1 | 1 | 10.0 | 36.7 | 10.6 | 62.9 | 16.1 |

The parts were not measured by themselves, and the run on many machines was not repeated. That these were its causes is therefore likely, and not shown.
