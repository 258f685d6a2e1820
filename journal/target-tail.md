# The tail of maximum packages

## Problem
`scenarios/target.toml` had a p99 of 3,037 and 3,251 ms against a bound of 3,000. In its slowest packages, two
guarantors took 2,400 to 3,100 ms for a refine of 1,000. The method is that of `fresh-memory.md`; unless stated,
111 validators ran on 14 machines for 18 slots.

## Result
Before, and with the changes here and in `fresh-memory.md` up to `2b385ee`, alternately. Milliseconds.

| | Before | After |
|---|---|---|
| `data`, median | 1,271, 1,216, 1,164 | 1,132, 1,137, 1,140 |
| `data`, p99 | 2,099, 2,182, 2,026 | 1,763, 1,899, 2,107 |
| `imports`, median | 1,480, 1,486, 1,379 | 1,107, 1,100, 1,190 |
| `imports`, p99 | 2,319, 2,419, 2,229 | 2,072, 1,807, 1,939 |
| CPU-s per package | 2.29, 2.14, 2.02 | 1.71, 1.71, 1.88 |

Later runs of the new code, of 14 to 18 slots, had a p99 of 1,801 to 2,269 for the worse class. The tail
gained less than the median, because most of it belongs to the machines.

## One CPU takes the network's interrupts
**Wrong guess: that those guarantors ran two packages at once.** Seven of the ten slowest packages had two
guarantors between indices 768 and 895. On 128 machines those are all pinned to CPU 6. That CPU takes the receive
interrupt of a virtio device, whose kernel worker uses 0.3 to 0.4 s of it per slot, and only while traffic
flows, which is also when packages are refined. One group in 23 has two such members, which is enough to set the p99.

To test that, every validator moved to the next CPU ten times per second. Each still has one CPU to itself,
and the interrupts fall on all of them equally.

| | Fixed CPUs | Rotating |
|---|---|---|
| p99 of the worse class, moved by a script | 2,088, 1,932, 1,846 | 1,615, 1,616, 1,784 |
| The same, with `--rotate-cpus` | 2,144, 1,908, 2,269 | 1,805, 1,772, 2,163 |
| Mean wait for the second signature | 209 to 242 | 121 to 177 |

This corrects the testbed, and does not speed up the product. The option (`d90b120`) is off by default, because
other hosts would only pay for the cache refills, and a report says when it was used. The last two runs of each
cell in the second row had 14 slots.

## Sharing imports while they arrive
The lead fetched all imports and then shared them: 300 ms twice. It now appends segments to the shared bundle in
order as their chunks verify (`8ffa962`). With 54 validators on 7 machines, the median `imports` receipt was 1,447
against 1,666 without it on one group of machines, and 1,253 against 1,327 on another, one run each. In the
runs under *Result*, a co-guarantor has the bundle after about 400 ms instead of 610.

One late chunk now holds back the rest of the stream. Chunks are asked for again only when they threaten to be
the last, and the slowest shares had stalls of 500 ms that fit this. Earlier hedging was not tried.

Letting each co-guarantor fetch for itself was rejected without building it: it triples the load on a popular exporter.

## Exports outlast bundles
The 256 MiB cache held under ten slots of maximum packages, and the scenario imports from up to twelve slots
back. Those imports came from shards. A full cache now evicts old bundles first (`2b385ee`), and holds about 16
slots of exports. In exchange, signers can re-encode only the last four slots for repair, instead of ten.

| | Whole packages evicted | Bundles first |
|---|---|---|
| Segments decoded from shards | 46,080 in each run | 0 |
| Mean fetch of 3,072 imports | 314, 301, 311 | 283, 287, 288 |
| Median `imports` receipt | 1,182, 1,175, 1,209 | 1,107, 1,100, 1,190 |

## The slow read
`baseline.md` found whole-package reads 54% slower than in the first commit. The testbed's reader has an uncapped
link, but was configured for 500 Mbit/s, and requests had since been paced at the configured rate. On one host it
now has the loopback rate, as the command line does (`e247685`). With 24 validators and two rollups on one 8-core
machine, twelve reads per run, alternately:

| | Before | After |
|---|---|---|
| Median | 371, 377, 323, 352 | 275, 235, 170, 146 |
| Slowest | 822, 607, 545, 633 | 495, 349, 301, 416 |
| Slowest, at three reads per slot | 955, 732, 568 | 1,546, 1,068, 1,092 |

In one such run the three slow reads were the first three, which overlapped, and the machine had dropped datagrams
at a full socket buffer. The two builds also differ in the other changes of this page.

## What gained nothing
| Tried | Result |
|---|---|
| 8,900-byte datagrams for builders too (`0386226`) | Median `data` receipt 1,126 and 1,133 with, 1,182 and 1,098 without |
| Queueing an unsigned guarantor's shards behind the own third (`0386226`) | 120 ms in the plan's model; a mean of 398 and 386 ms to the quorum with, 429 and 378 without. Not tried with dead guarantors. |
| Never lowering the send rate below the link rate | p99 2,168 and 2,035 with, 2,356 and 1,912 without. Logged rates were rarely low. |
| Offering the third guarantor its direct copy after 500 ms, not 280 | `imports` p99 1,904, 1,685, 1,668 against 2,072, 1,807, 1,939, but `data` was unchanged, and so was `full-size-wan` (1,971 and 1,968 against 2,100 and 1,699). Left as it was. |
| QUIC's ACK frequency extension | Not run: quinn caps the requested delay at the round trip, which would undo the long ACK delay. |

The first three had 10 slots per run.

## What remains
A bundle reaches a co-guarantor after 400 ms on average, where the link needs 230. During slow transfers the
round trip rises from 3 ms to between 50 and 250 ms, because a machine's traffic passes through one tunnel thread.
The 1 to 3% of bytes lost in these runs are not lost in the validators' sockets, whose drop counters stayed at zero, and
hardly in the tunnel's device. That leaves the emulated queues, where concurrent senders meet at one receiver.

## On 128 machines
`target.toml` at `6a680f6`, with fixed CPUs, one run: p99 2,996 (`data`) and 2,879 (`imports`), against 3,037 and 3,251.
The median `imports` receipt fell by 330 ms, and that of `data` by 60. Encoding fell only from 372-427 ms to 293-309, and CPU time
not at all (2,329 seconds per slot against 2,340). So the rehearsal at 111 validators overstated the gain: it has a ninth of
the shards and no lottery, and the memory changes do nothing for either. No profile was taken at 1,023.
