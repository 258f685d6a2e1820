# Bundles across regions, and with slow guarantors

## Problem
Two traces of `6912f48` on a 32-core VM showed it.

- In `rotation.toml`, a lead resolved the imports before it read the upload or shared anything. A lookup by package
  hash took up to 13 s there, and for all that time the builder saw no byte accepted and the co-guarantors had no job.
  They then repeated the same lookup one after the other.
- In the sample of `target-internet.toml`, the second signer had 3,072 imports after 587 ms at the median and 660 at
  worst. They occupy a link for 221 ms. The builder's lead was random among guarantors within 300 ms.

## Method
`cargo test -p coreguard-simulation print_arrivals -- --ignored --nocapture` places a builder, three guarantors and
the exporter's three signers at random in the regions of `target-internet.toml`, 24 times, in virtual time. It has nine
validators, no loss and no CPU cost, so it shows trips and queues only. Figures are milliseconds from the submission
until the second guarantor refines, as median / worst. The simulation is deterministic, so each is one run.

| Design | 12 MB extrinsic | 3,072 imports from signers | The same from shards |
|---|---|---|---|
| `6912f48` | 256 / 335 | 424 / 687 | 558 / 731 |
| Nearest lead, and one takeover rule; three stripes at once | 235 / 313 | 408 / 591 | 504 / 676 |
| No stripes: each guarantor downloads everything | 235 / 313 | 371 / 519 | 325 / 415 |
| Stripes in sequence | 235 / 313 | 359 / 498 | 377 / 543 |
| The same, with the first chunk of each requested at once | 235 / 313 | 360 / 484 | 373 / 555 |
| The same, with the transport's parity and the new download loop | 241 / 317 | 331 / 478 | 363 / 555 |

The gain for extrinsics is the nearest lead's alone. The roofline of the worst placement for imports is about 395:
the builder's trip, the lead's trip, a round trip to the exporter and 230 of transfer.

## Why three stripes at once were slow
A trace of chunk arrivals showed gaps of one round trip. The own download is paced at the link rate, and each copy was
allowed half of it. Twice the link rate overflows a 50 ms queue before a sender at 85 ms hears of it, and the lost
packets then cost round trips and lower the path's window. With round trips of 2 ms this had never shown.

## Choice
- **The lead shares at once.** CE 244 carries no mappings, since each guarantor derives its own anyway. A false mapping
  can now arrive only in CE 134 and 146, which still refuse it. A failed share is reported to the builder only after the
  lead's own resolution, or an unknown root would look like a missing co-signer.
- **Stripes arrive one after the other**, in cyclic order so that each uplink serves one copy at a time. With one
  sender at a time a copy needs no request window.
- **A stripe is downloaded, not copied,** if its guarantor is unreachable or farther than one stripe's transfer time.
  Fewer than 256 imports are never copied. The stripes follow from the group's order, so the lead sends no plan.
- **One takeover rule** replaces five timers: a copy is dropped when it is behind a third of the link rate by as long
  as a download would need for its first segment.
- **The builder uploads to its nearest guarantor**, in steps of 10 ms.

Without stripes the simulation is as fast or faster, but it has one package. The exporters would send three copies, and
`striped-imports.md` computes 370 to 590 ms for a group that also forwards an upload. That load was not measured again,
so the stripes stay. It is the first thing to try on many machines, because it would delete `stripes.rs` and CE 246.

## What failed
These were intermediate edits, and have no commits.

- **Judging a copy by the rate of the own download.** A healthy network then downloaded 192 segments twice.
- **Starting the second stripe at its nominal time.** If the first was late or was being downloaded, the two overlapped,
  the importer's acknowledgements queued, and its own copies to others stalled: 1.52 to 1.54 transfer times.
- **A window of a round trip plus two chunks.** Requests wait in the importer's downlink queue, so a copy ran at two thirds
  of the link rate.
- **Noticing a dead importer only when its stripe was due.** That cost 25 ms plus a download's delay, and up to 1.62
  transfer times. The early request for its first chunk makes it free.
- **A lag limit of 25 ms.** Two busy links' queues exceeded it. It is 50.

## Wrong guess
That forwarding could become an ordinary share, and the bypass a pull. On paper each costs the third guarantor a trip, and
without the lead's length announcements a mute middle costs more than two transfer times. The chain stays as it was.
