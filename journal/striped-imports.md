# One transfer time until all three guarantors have the bundle

## Problem
A maximum bundle occupies a 500 Mbit/s link for 221 ms, or 192 ms if its 399 imports are cached. In `full-size.toml`,
the second guarantor had 3,072 imports after 513 ms at the median and 928 at worst, though the lead had them after 335.

- The lead passed imports on in bundle order, so one late chunk held back the rest, and a full link never catches up.
- Chunks were late because the scheduler is first come, first served. An exporter that forwards an upload keeps its
  position until that upload ends.
- Segments from assurers were shared only after the whole fetch.
- Every guarantor concatenated the parts and hashed every import again: 12 to 27 ms at the median.
- A relay that was 25% late made the lead send a second copy from the first byte.

## Options
| Imports | Exporters send | Busiest uplink in the group | |
|---|---|---|---|
| The lead fetches, and they follow the chain | 1 | 1 | The previous design |
| Each guarantor fetches all | 3 | 0 | Not built. A group that exports while it forwards an upload would need 370 ms, or 590 for two importers, and a fetch from assurers triples. |
| **Each fetches a third and copies the rest** | 1 | 2/3 | The exchange also overlaps a fetch from assurers, which cannot be streamed. |

Copies are pulled, not pushed. The receiver then limits what queues at its downlink, and skips what its cache has.

Extrinsics stay in a chain. Halves that cross between the co-guarantors leave the lead's uplink as full, and let
either delay the other. Parts cannot be verified alone, so neither that nor thirds from the builder was built.

## Measurements
`full-size.toml` with 1 ms of refine, 2 s slots, 17 slots and no CPU cap, on 10 or 12 CPUs of a busy shared host.
Milliseconds from the due time until the second and the third guarantor have verified the bundle, as median / maximum.

| | `data`, second | third | `imports`, second | third |
|---|---|---|---|---|
| `4658bd1` | 264 / 380 | 296 / 408 | 513 / 928 | 683 / 1,096 |
| "Stripe imports over the group, and assemble bundles in place" | 249 / 403 | 267 / 426 | 265 / 319 | 277 / 328 |
| "Spare an exporter whose uplink forwards an upload" | 234 / 362 | 261 / 422 | 282 / 403 | 298 / 426 |

Those are single runs, and compilers ran beside the last. Its gain for `data` and its cost for `imports` are both
within the host's noise. It stays because, without it, an upload loses as much time as its lead spends on exports.

Three alternating pairs followed, with the new congestion control and early shards on the new side. With so short a
refine, early packages scatter while late ones still arrive. Two more pairs were lost to a stall of the host.

| Second guarantor | `4658bd1` | New |
|---|---|---|
| `data` | 281 / 445, 274 / 374, 277 / 415 | 283 / 448, 262 / 373, 256 / 408 |
| `imports` | 539 / 926, 517 / 1,062, 537 / 829 | 345 / 564, 350 / 706, 322 / 527 |

| Second signer, one run each | `data` | `imports` | Roofline |
|---|---|---|---|
| `full-size.toml --slot-ms 2500`, idle host: middle fifth, slowest 2% | 225, 237 | 261, 327 | 192; 221 |
| `fast-links.toml --slot-ms 1200`, idle host, four cores | 47, 52 | 41, 59 | 22 |
| `target.toml` on 128 machines: median, p99 | 394, 1,294 | 352, 569 | 192; 221 |

In a shortened `full-size-wan.toml`, the third guarantor's median for `imports` fell from 908 to 649 ms, and the
second's from 679 to 608. The second's maximum did not fall (842 and 889). Small packages kept their times.

The first change cut the executor from 225 to 196 CPU-ms per validator and slot, and the bytes sent from 33.9 to
31.3 MB. On the idle host, verification after the last byte takes 1 ms for imports and 6 ms for 16 extrinsics.

## What remains
- An exporter group that two packages import from has more to send than its three uplinks carry in 221 ms.
- Each hop of a chain lost about 15 ms even in simulation, since it cannot make up for any pause.
- On 128 machines, the co-guarantors of 9 of 10 sampled slow uploads had the bundle about when the lead did. That
  tail is the builder's own hop.
- In the `imports` example, 1,000 segments of ten packages across regions take 134 ms, where an earlier table had 96.
  The cause was not found. With three dead guarantors among those of 256 packages, the fetch takes 1,751 ms there.
- On fast links the path is probably limited by packet processing. That was not established.

## Faulty co-guarantors
`simulation::bundles`, in transfer times until the later of the other two has the bundle.

| | Healthy | Dead, unnoticed | 10 Mbit/s | Mute | Lying |
|---|---|---|---|---|---|
| 3,072 imports | 1.24 | 1.24 | 1.28 | 1.30 | 1.36 |
| 12 MB, as the middle of the chain | 1.10 | 1.47 | 1.49 | 1.84 | 2.24 |

The end of a chain waits 40 ms per check, because a needless bypass delays the middle by the rest of the upload.
Digests of each part from the lead would expose a liar at once. But a faulty end can take the lead's uplink as well,
and the lead cannot tell which of the two lies, so the bound would stay at two transfer times.

## A healthy stripe was taken over
In 3 of 24 seeds of `each_guarantor_fetches_a_third_of_the_imports`, one guarantor downloaded a second stripe. Its count was exactly two stripes, so it had copied nothing: the first chunk had missed its 50 ms. That
chunk can be the last that the importer downloads, after the 70 ms of a whole stripe. With that time as the deadline, 0 of 21 seeds repeat a stripe. The faulty cases keep their bound of 1.5, and the table above was not measured again.

## What failed
- **Avoiding a busy exporter at any distance.** Each refusal sent chunks to another region, and the slowest import
  took 1,006 ms. Only holders within 60 ms now refuse or stand in.
- **Taking over a stripe beside the own one.** A liar then cost 1.48 to 1.52 transfer times, probably through loss.
- **Keeping a stripe once a quarter had arrived.** On 128 machines, two guarantors then waited 250 ms for a slow
  third. The rate now decides; that was not measured there again.
- **A direct copy in the chain's traffic class.** A middle that reads and does not forward then cost 2.24.
