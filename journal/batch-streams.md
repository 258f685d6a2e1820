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

Flow control is a fixed limit of 512 KiB per stream. Longer shards, as in networks of about 60 validators or fewer, stay in QUIC streams, which have parity and
acknowledge more often. So nothing could be deleted.

## Congestion control
`examples/slots --slots 5`, in virtual time. Cells have the median milliseconds for seeds 1, 2 and 3, and the most bytes lost.

| Case | QUIC (`--no-batch-streams`) | Batches |
|---|---|---|
| `target` | 518, 518, 518; 0% | 520, 520, 520; 0% |
| `target-loss` | 727, 765, 747; 1.0% | 754, 780, 745; 1.1% |
| `target-wan` | 870, 857, 869; 0% | 873, 870, 861; 0% |
| `tunnel` | 2,065, 2,023, 2,050; 0.5% | 2,034, 2,034, 2,019; 0.5% |
| `tunnel-shallow` | 2,177, 2,223, 2,168; 5.5% | 2,249, 2,185, 2,267; 5.7% |
| `tunnel-wan` | 1,273, 1,328, 1,363; 0.2% | 1,288, 1,301, 1,403; 0% |

A datagram has 40 bytes of overhead against QUIC's 34, which is the 2 ms in `target`.

**Wrong guess: that the receiver can time out a batch's missing end.** That reports tail loss a round trip sooner than QUIC. But a path that stalls inside a batch
then looks lossy: 0.2 to 0.4% of the bytes were repeated, and one test's send rate fell. Only a later datagram now proves a loss, and the sender's query is one.

**Mistake.** The query's timeout first used the path's latest round-trip time, which includes QUIC's delayed acknowledgements. A lost reply then cost 801 ms instead of under 450.

**Found by review.** Any key can offer the protocol. An outsider could have exceeded its stream limit, and drawn replies to an address that QUIC had not validated. Its batch streams are now reset unread.
