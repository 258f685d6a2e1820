# Congestion control for short bursts

## Problem
On [256 machines](cadence-at-full-size.md), some uploads and shares of 500 KB took 200 to 800 ms, and 1.1% of the bytes were lost. The controller was tuned for bursts of 12 to 26 MB, once per slot. The second target sends about 2 MB every 500 ms.

**Wrong guess:** that a round spans the idle time between two blocks, and so measures the offered load as the path's rate. A round ends when nothing is in flight. In virtual time, a builder that loses 5 ms of every fifth block sends the others at full speed.

## What the simulation shows
One validator sends 5 KB to each of 341 peers, all hosts stall for 30% of the time, and the round trip is 86 ms. One outage of 5 ms takes the pacer from 500 to 193 Mbit/s, and one in every burst takes it to 60. The acknowledgements of a 28 ms burst are spread by the paths and the stalls, so they show no rate, and the burst ends before a probe could raise it again.

Cells are the median ms until two thirds have replied, and the lost bytes.

| Variant | An outage in every third burst | A real 100 Mbit/s, queue of 50 ms | The same, queue of 10 ms |
|---|---|---|---|
| Unchanged | 158 | 226, 1.2% | 252, 2.0% |
| Ignore the first loss after a clean short burst, and grow by half after each clean one | 128 | 223, 1.1% | 283, 9.6% |
| The same, but grow only after eight clean ones ("Experiment: tolerate an isolated loss in a short burst") | 152 | 226, 1.2% | 255, 5.8% |
| Never lower the pacer for a short burst | About 130 | 396, 26% | |
| Discard the delivery rates of periods below 60 ms | Worse: only the samples of retransmissions remain | | |

Ending a path's burst after 100 ms of idleness in place of 500 gained 30 to 60 ms at a round trip of 180 ms. It raised the loss of three uploads on a 100 Mbit/s link from 8% to 31%.

## Choice
None is in the tree. Each trades an outage against a short queue, and one burst cannot tell them apart. `phases` now prints the pacers' mean rate, which shows whether real machines lose theirs.

## A sender that wakes up late
In the third run on 256 machines, 86 of the 126 late heavy blocks with 200 down had a builder on a machine that lost over 40% of its CPU time. On three such machines, a copy of 850 KB arrived in 80 to 160 ms at the median, and 350 to 600 at p90. Three copies need 41 ms. The pacers had kept about 500 Mbit/s.

The pacer saved at most 6 ms of sending time. A process that gets the CPU every 20 ms thus uses a third of its link. It now saves 18 ms more, but only while data is waiting, and only on an uplink that has never dropped packets, whose queue may be short. The traces do not show how much of the delay was the pacer's, because the machine's tunnel was starved too.

`sender_that_wakes_up_late_catches_up` stalls all hosts for 20 of every 21 ms. Its three copies took 168 ms to their replies, and take 105.
