# Shards in batches beside QUIC

## Problem
At the full target, shards are two thirds of a validator's bytes and nearly all of its connection visits. Three rounds of local changes had not lowered the
executor's CPU time (`network-cpu.md`, `executor-profile.md`, `waiting-signer.md`). quinn allocates and tracks every packet, a visit touches much of a cold
connection, and a received byte was copied twice in user space before it reached its message.

## Options
| Design | Why, or why not |
|---|---|
| Unreliable datagrams, with the assurance as the only acknowledgement | Not built. The assurance follows a shard by hundreds of milliseconds, and a whole scatter takes 420. Congestion control would learn of a full bottleneck one slot late. |
| Bulk data beside a QUIC stream that carries the rest and repairs losses | Not built. It keeps all of quinn's visits, and needs a second message format in the node and in the stand-ins. |
| **A second carrier below the `Stream` API, with one record and one acknowledgement per batch** | CE 204 and 241, their handlers, the interceptors and every fault test stay as they are. The ALPN negotiates it, so a rolling upgrade needs no step. |

Flow control is a fixed limit of 512 KiB per stream. Longer shards, as in networks of fewer than about 175 validators, stay in QUIC streams, which have parity and
acknowledge more often. So nothing could be deleted.

## Result
**The aim of a third of the work per byte was missed.** The executor saves about a tenth, and a sample's latency is unchanged.

Samples of one group, with 340 `data` rollups of `target-internet`, no tickets and `--mtu 1452`, optimized without LTO. One binary ran with and without batches.

| Executor, ms per validator and slot | QUIC | Batches |
|---|---|---|
| A shared 32-core host, simultaneous pairs on alternating CPUs | 361, 358, 360, 348 | 320, 319, 318, 313 |
| An 8-core VM, alternately | 307, 275, 272, 281 | 268, 248, 272, 254 |
| A second VM, where three further runs were not connected by slot 0 | 317, 294 | 288, 320, 407 |

On the host, the latency less refine's CPU time was 1,064 to 1,080 ms without batches and 1,051 to 1,089 with them. On the first VM it was 856 to 886 and 878 to 883.
The emulated link was not changed. Against the earlier commit, one simultaneous pair had 298 and 248 ms, which `perf` divides as follows.

| | Kernel | quinn | This crate | Copies | `malloc` | AES | Tokio | Rest |
|---|---|---|---|---|---|---|---|---|
| QUIC | 77 | 49 | 29 | 26 | 21 | 20 | 17 | 39 |
| Batches | 73 | 12 | 35 | 21 | 16 | 21 | 18 | 32 |

**Wrong guess: that quinn's work per packet causes most of the other columns.** The kernel's copies and wake-ups, AES and the emulated link's copies do not depend on the protocol,
and a cold connection costs cache misses in any implementation. Bundles, a third of the bytes, still use QUIC.

Between real machines, 24 validators on four VMs sent shards of about 370 KB across three emulated regions, alternately with the earlier commit. The executor took 68 and 71 ms per slot
against 79 and 80, and the p99 less refine was 596 and 635 ms against 639 and 707. Both lost 0.2 to 0.35% of their bytes. No run with 1,023 real validators and large shards was made here.

In `full-count --slots 8` on four VMs, relays in batch streams took the executor from 53.7 and 52.0 ms to 49.3 and 48.5. Two earlier pairs, when every query had a ping, gave 59.3 and 61.3 against 60.5 and 50.7.

## Congestion control
`examples/slots --slots 5`, in virtual time. Cells have the median milliseconds for seeds 1, 2 and 3, and the most bytes lost.

| Case | QUIC (`--no-batch-streams`) | Batches |
|---|---|---|
| `target` | 518, 518, 518; 0% | 520, 520, 520; 0% |
| `target-loss` | 727, 765, 747; 1.0% | 749, 773, 763; 1.0% |
| `target-wan` | 870, 857, 869; 0% | 875, 874, 897; 0% |
| `tunnel` | 2,065, 2,023, 2,050; 0.5% | 2,098, 2,054, 2,045; 0.7% |
| `tunnel-shallow` | 2,177, 2,223, 2,168; 5.5% | 2,159, 2,228, 2,152; 5.2% |
| `tunnel-wan` | 1,273, 1,328, 1,363; 0.2% | 1,338, 1,334, 1,389; 0% |

A datagram has 40 bytes of overhead against QUIC's 34, which is the 2 ms in `target`.

**Wrong guess: that the receiver can time out a batch's missing end.** That reports tail loss a round trip sooner than QUIC. But a path that stalls inside a batch
then looks lossy: 0.2 to 0.4% of the bytes were repeated, and one test's send rate fell. Only a later datagram now proves a loss, and the sender's query is one.

**The query's timeout decides the loss at a full queue.** Four senders share a link, as in the test `senders_of_small_shards_back_off_at_a_shared_bottleneck`,
for ten shard lengths and three rates, with three measured slots each.

| Tail loss is found by | Time, % of the link's | Mean loss, % | Worst case's loss, % |
|---|---|---|---|
| QUIC's ping, after 1.5 round trips and 25 ms | 113 | 0.4 | 1.6 |
| A query after 1.5 round trips and 50 ms | 115 | 0.7 | 4.0 |
| After 1.5 and 25 ms; after 1 and 25 ms | 116; 115 | 0.5; 0.5 | 4.0; 5.0 |
| **After 1.25 and 20 ms** | 114 | 0.2 | 1.1 |
| The receiver's timer of 15 ms; of 40 ms | 115; 115 | 0.2; 0.4 | 2.3; 2.2 |

Single cases are chaotic, so only the trend from 50 to 20 ms is believable. At first every query came with a QUIC ping, which finds a
restart or a rebinding. Overload delays all acknowledgements, so only a repeated query has one now. A restarted peer that has not dialed yet is then found after one more timeout,
and the test's bound at a 20 ms round trip went from 150 to 200 ms. QUIC needs one round trip.

**Mistake.** The query's timeout first used the path's latest round-trip time, which includes QUIC's delayed acknowledgements. A lost reply then cost 801 ms instead of under 450.

**Found by review.** Any key can offer the protocol. An outsider could have exceeded its stream limit, and drawn replies to an address that QUIC had not validated. Its batch streams are now reset unread.

## Sending during refine, again
Cheaper bytes might have reversed the verdict of `waiting-signer.md`, so "Experiment: order the third by distance" repeats it with batches. These are samples of one group
(340 `data` rollups of `target-internet`, no tickets, `--mtu 1452 --slots 8`) on four 8-core VMs with four placements, one run each. Both co-guarantors of every third
package start 450 ms late. Cells are means in milliseconds, and *net* is the latency less refine's CPU time.

| Variant | Net | Signature to receipt | Refine waits | Net of late packages |
|---|---|---|---|---|
| Unchanged | 898 | 452 | 51 | 1,327 |
| The nearest 75% of the third first | 890 | 447 | 41 | 1,354 |
| *Ordered*: the same, farthest of those first | 907 | 457 | 44 | 1,349 |
| All bundle shards during refine | 874 | 313 | 148 | 1,367 |
| Ordered, and 75% of them | 886 | 329 | 132 | 1,330 |
| The same without the waiting signer's takeover | 900 | 345 | 133 | 1,346 |
| Ordered, and 40% of them | 883 | 361 | 98 | 1,332 |

The gains are within the noise of 25 ms, and late packages, which make the p99, gain nothing. Moving 13 MB each way still costs refine 97 ms. None was kept, so the takeover stays.

**Wrong guess: that the order is worth 50 ms.** That holds if a guarantee is known soon after the shards start. In a trace on a shared host, it came 155 to 520 ms
later, and then most of the near assurers answered together whatever their order. The quorum then waits for the third guarantor.
