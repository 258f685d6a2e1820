# Congestion control

`measured-paths.md` describes the controller that replaced this one.

## Problem
A 12 MB bundle takes 202 ms on a 500 Mbit/s link, about one round trip between distant regions. Connections are idle
between slots, and a rotation changes which ones carry bundles. Slow start from 10 packets needs 10 round trips.

## Method
`examples/wan.rs`: the real endpoints on simulated 500 Mbit/s links with 50 ms drop-tail queues and 0.01% loss, in virtual
time, so there is no CPU cost and no noise from the host. Ten transfers 6 s apart. All rows use the node-wide pacer.
The alternatives are in commit b1baa12, "Make the congestion controller selectable, to compare Cubic and BBR".

Milliseconds, first / median / worst, for seed 1. The ideal is 202 ms plus one round trip.

| Controller | 12 MB, 15 ms | 12 MB, 85 ms | 12 MB, 180 ms | 341 x 77 KB, 3 regions |
|---|---|---|---|---|
| Cubic | 319 / 319 / 430 | 1,039 / 1,131 / 2,033 | 2,181 / 1,940 / 2,181 | 1,600 / 747 / 1,600 |
| BBR | 553 / 433 / 553 | 1,383 / 630 / 1,383 | 2,457 / 936 / 2,457 | 1,142 / 633 / 1,142 |
| Cubic, 12 MB initial window | 217 / 217 / 300 | 287 / 738 / 1,717 | 451 / 1,430 / 3,109 | 767 / 616 / 767 |
| BBR, 12 MB initial window | 217 / 217 / 217 | 287 / 287 / 341 | 451 / 451 / 531 | 767 / 616 / 767 |
| **Link rate (chosen)** | 217 / 217 / 217 | 287 / 287 / 341 | 451 / 451 / 531 | 767 / 616 / 767 |

Medians at 180 ms over seeds 1-3: Cubic 1,224-2,146, BBR 562-936, link rate 390-451. What remains above 382 ms is
one retransmission, which more than half of these transfers need.

## Choice
The window is rate x (minimum RTT + 25 ms), and the rate starts at the configured link rate. Loss lowers it only above 2% with
a queue, or above 20% without one; it recovers while idle. Cubic loses even with a large initial window, because each
random loss shrinks the window for good.

**BBR with a 12 MB initial window ties** on these links and at 1% loss, which I did not expect. It loses on a path
slower than assumed: at 100 Mbit/s it lost 76%, 71% and 62% of the bytes in the three 12 MB cases, against 31%, 43% and 53%,
at similar times. The engine also needs a controller of its own for feedback and probes, so one does both jobs.

The price: Cubic loses only 1-2% on that slow path. The first window goes out before any feedback, and recovery while
idle repeats the mistake every slot. With `link_mbit` set to 100, loss is 0.01% again. On a 2,000 Mbit/s link the 180 ms
transfer stays at the configured rate, because it ends before feedback arrives.

## Where it lost: many replies to one requester
Without slow start, 400 replies of 40 KB arrive within a round trip and overflow the requester's queue; the
retransmissions collide again. Cubic was better: 585 ms and 9% loss, against 1,025 ms and 32%. Repeating the tail ping
did not help, since pings are dropped by the same queue. A sender cannot see the fan-in, so the caller declares it
(`set_fan_in`), and the stream starts from its share of a 50 ms queue. Seeds 1-3:

| Fetch | Last reply, median | Last reply, worst | Two thirds, median | Lost |
|---|---|---|---|---|
| 400 x 40 KB | 983-991 | 1,019-1,141 | 398-407 | 29% |
| With `set_fan_in` | 576-577 | 592-1,314 | 428-438 | 7% |
| 14 x 1.1 MB | 552-554 | 983-987 | 253-282 | 27% |
| With `set_fan_in` | 617-618 | 690-717 | 337 | 5% |

It trades the early replies for the late ones. A fetch needs most of its replies and is judged by its p99, so shard reads use it.
Cubic still reaches two thirds sooner (280 ms).

## Wrong guess
My first controller ignored losses of packets sent before its last change, and so raised the window again in the very round
that reported them. Two 10 Mbit/s peers then kept wasting the uplink. A round with such losses now holds the rate.
