# Traffic scheduler

## Problem
A guarantor hands over 341 shards of 77 KB at once. QUIC's priorities and congestion control act inside one connection,
so 341 connections would burst into one uplink, lose most packets, and all finish late, although the quorum needs only the
first two thirds.

## Options
1. **A node-wide window of unacknowledged bytes.** Rejected without building it: the right window is 0.1 MB for near peers and
   11 MB for far ones in the same burst, and a dead peer holds its share until a timeout.
2. **A node-wide rate (chosen).** Data waits in per-stream queues. The driver hands quinn one batch of 64 KB at a time, by class and
   arrival, whenever a token bucket allows. A connection that does not transmit its batch is skipped, and its stream keeps its
   position. Nothing is held, so nothing needs a timeout.

`examples/wan.rs`, simulated 500 Mbit/s links in virtual time, seed 1; medians of ten transfers in ms. "No pacer" configures a
rate of 1 Tbit/s, in commit b1baa12, "Make the congestion controller selectable, to compare Cubic and BBR".

| 341 x 77 KB | Two thirds | All | Lost |
|---|---|---|---|
| 0 ms, no pacer, Cubic | 408 | 742 | 29% |
| 0 ms, no pacer | 308 | 532 | 71% |
| 0 ms, pacer | 293 | 440 | 0.01% |
| 3 regions, no pacer, Cubic | 451 | 1,597 | 18% |
| 3 regions, no pacer | 430 | 1,467 | 57% |
| 3 regions, pacer | 362 | 616 | 0.01% |

The link needs 440 ms for all shards and 293 ms for two thirds. For 8 x 3 MB, the pacer takes two thirds from 521 to 367 ms.

## Adapting the rate
A queue at the uplink delays every connection and a slow peer delays one, so the pacer follows the minimum queueing delay across
connections. On a 2,000 Mbit/s link it takes 341 shards from 261 ms (first slot) to 111 ms (median). On a 100 Mbit/s link it
needs 2,503 ms and loses 19%, against 2,194 ms and 0.01% when configured correctly. With 10 ms queues its probing loses up to 7%, at no cost in time.

What failed on the way:
- **Judging the first packets of a burst.** They meet an empty queue at any rate, so the rate rose by 25% per round, to 4,656 Mbit/s on
  a 2,000 Mbit/s link. Now the first 10 ms after a pause or a change are ignored, and the step starts at 3% and doubles.
- **A fixed decrease of 7%** was too slow after a 25% step: 3.3% loss and a worst slot of 811 ms. The decrease now follows the queue's
  slope: 0.01% and 441 ms.
- **Counting lossy ACKs, in rounds measured by sending time.** Two 10 Mbit/s peers send many small ACKs for old packets, which made
  1 ms rounds and lowered everyone's rate. Loss is now weighted by acknowledged bytes, and rounds last 20 ms of receiving time.

Delay alone never lowers the rate below the configured one, because a busy CPU delays every connection just as a queue does.
This is a precaution that I did not measure; the simulation has no CPU.
