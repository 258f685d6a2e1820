# Sharing a bundle: to both co-guarantors, or through one

## Problem
A 12 MB upload takes 0.19 s at 500 Mbit/s. Sending it on to two co-guarantors takes the lead's uplink
twice as long, even when it overlaps with the upload.

## Options
1. **Both.** The lead streams CE 134 to each (commit `2e999c9`). The scheduler serves streams in order,
   so the first co-guarantor is on time and the second one upload later.
2. **Relay.** The first co-guarantor forwards the bundle to the second as it arrives (CE 202). The lead
   opens a direct stream to the second when a healthy link would have finished, and is stopped at once
   if the relay worked.

Six validators with one core and 500 Mbit/s each on one 8-core machine, two 12 MB packages with 3,072
exports and 100 ms of refine per 3 s slot, 20 packages per run, alternately. The second table has the
regions, round trips and loss of `scenarios/full-size-wan.toml`. Milliseconds.

| No added delay | Both | Relay |
|---|---|---|
| Median to guarantee | 481, 462, 435 | 443, 425, 422 |
| Median to receipt | 830, 808, 735 | 672, 642, 636 |
| Slowest receipt | 1,139, 1,014, 997 | 762, 727, 731 |

| Three regions | Both | Relay |
|---|---|---|
| Median to guarantee | 714, 611, 609 | 580, 563, 537 |
| Median to receipt | 1,146, 1,096, 1,045 | 929, 962, 910 |
| Slowest receipt | 1,449, 1,521, 1,252 | 1,256, 1,559, 1,109 |

## Choice
Relay from 2 MiB up. The guarantee needs only one co-guarantor, so it gains little. The receipt gains
about 150 ms, because all three start to scatter together. The 2 MiB threshold is arithmetic: a second
copy then costs 34 ms, about one extra hop. It was not measured.

A slow relay costs at most one upload time. In `scenarios/rotation.toml`, with five guarantors at
10 Mbit/s, 79 of 80 packages stayed inside their slot.

## Wrong guess
That the extra hop would lose on the WAN. It won there too at the median; the tails overlap.

## Later
The relayed stream now ends with the extrinsics, and the direct copy starts where the relayed one stopped. See
`striped-imports.md`.
