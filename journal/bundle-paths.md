# Lossy and slow paths under a bundle

## Problem
`bundle-tail.md` left the second guarantor of a `data` package at 870 ms in the slowest 2%, and blamed bursts of loss that the lead could not forward past.
Times below are milliseconds until the second guarantor has the bundle, as mean / mean of the slowest 5%.

## What the tail consists of
These are means over 924 `data` packages of the earlier traces: 30 validators on eight VMs, `--mtu 1452`. The transfer itself takes 195.

| Rank | Total | Trips | Builder: sends longer; retransmits | Lead: sends later; retransmits | Imports that the lead served meanwhile |
|---|---|---|---|---|---|
| Fastest quarter | 291 | 37 | 0; 21 | 21; 15 | 11 |
| 75 to 90% | 524 | 85 | 51; 58 | 85; 40 | 39 |
| Slowest 3% | 799 | 90 | 120; 112 | 160; 111 | 56 |

**The loss is not caused by bursts.** In the slowest packages, one path delivered 100 to 260 Mbit/s for several hundred milliseconds. Its round trip grew by 70 to 150 ms, and only then
did it drop packets. Smaller batches or smoother pacing cannot help against a queue of megabytes, so they were not tried.

The bottleneck mostly belonged to a pair of machines. While a bundle's path had over 70 ms of queue, other flows between the same two had 63 at the median, other flows
from the same sender 26, and unrelated ones 21. A path that lost over 50 KB did so again in the next slot in 43% of the cases, against 9% for other paths.

## Method
The simulation of `bundle-tail.md` got two models of loss. In *bursts*, five hosts share 1,500 Mbit/s, and lose all that they send for 2 to 18 ms twice per second.
In *slow paths*, a quarter of all paths carry 130 to 400 Mbit/s, and 60% of the rates are drawn again in each slot. Each figure covers 280 `data` and 120 `imports` packages.

On eight VMs, one binary switched between old and new by the package's hash or slot, so both saw the same machines in the same minutes. Each such run has
80 slots of 3 or 3.5 s, and about 270 `data` and 115 `imports` packages per side. The standard error is about 10 ms for a mean, and 30 to 140 for the slowest 5%.

## Kept: forwarding in the order of arrival
The lead looks at the bytes that wait behind a gap, and forwards each part with its offset. Reads and hashing stay in order, and builders send what they always did.
The end of a chain no longer needs a cursor per stream, since its buffer ignores bytes that it has.

| `data` | Before | After |
|---|---|---|
| Simulation, bursts | 352 / 566 | 338 / 549 |
| Simulation, slow paths | 375 / 799 | 369 / 776 |
| VMs, uploads that lost packets: how long the middle trails the lead, beyond the trip | 129 | 80 |
| VMs, the other uploads: the same | 156 | 166 |
| VMs, all packages | 496 / 909 | 493 / 932 |
| The same, third guarantor | 633 / 1,191 | 611 / 1,080 |

The new side on the VMs also had the first experiment below. **The gain shows only in the third of the uploads that lose packets, and not in the tail.** That tail was on the second hop.
The middle does not forward past a gap in its own stream, because the gap hides the boundaries of later parts.

## Reverted: a second path around a slow one
"Experiment: bypass a slow chain sooner and newest first, and choose paths by their rate" has two changes.

- Once the upload has ended, the end of the chain asks the lead as soon as the middle would need more than a round trip. The lead sends the newest bytes first, so the two paths add up.
- The builder chooses its lead, and the lead its middle, by the round trip plus the delay that the path's remembered rate predicts.

| `data` | Without | The first | Both |
|---|---|---|---|
| Simulation, slow paths | 369 / 776 | 366 / 748 | 360 / 752 |
| Simulation, four in five links at 200 Mbit/s | 922 / 1,507 | | 896 / 1,585 |
| Its lost bytes | 11.1% | | 14.3% |

On the VMs the two sent 12% more bytes on the second hop, and gained nothing. In the slowest packages the lead's path to the end was as lossy as that to the middle, or 180 ms long,
and then the request comes too late. In the simulation, the tail is the builder's own hop. Requiring that the chain be slower than 55% of the downlink's peak halved the needless bytes.

## Reverted: imports along the chain
In a group that spans regions, each guarantor downloads most imports itself, so the exporters send 2.5 copies. In `full-size-wan.toml`, those delay the exporters' own uploads by up to 360 ms.
In "Experiment: pass many imports along a chain when their group spans regions", only the lead downloads. Each guarantor forwards segments as they verify, on eight streams, and
downloads the rest if the chain lags. With one stream, each lost packet caused such a download (457 / 686 with bursts).

| | `data`: without, with | `imports`: without, with |
|---|---|---|
| Simulation, the load of `full-size-wan`, one stream | 352 / 580, 310 / 490 | 430 / 613, 386 / 578 |
| Simulation, the load of `target-internet` | 293 / 454, 283 / 407 | 357 / 498, 368 / 523 |
| The same, bursts | 338 / 549, 330 / 526 | 416 / 657, 419 / 636 |
| VMs, that load | 443 / 956, 457 / 1,189 | **500 / 766, 536 / 896** |

**Wrong guess: that a hop costs only its trip.** The lead's time plus the trip had predicted 484 / 802 against 532 / 926 on the VMs. But one long path then carries all 14 MB, and it was slow or lossy
as often as those of uploads. A download spreads the same bytes over up to 48 paths. For the same reason, one ranged request to co-guarantors cannot replace the downloads.

## Not kept: a lead that refuses to export
This was a switch of a few lines, as in `slow-sources.md`, but across regions. It only moves the delay to the class that is already slower.

| Simulation, the load of `full-size-wan` | `data` | `imports` |
|---|---|---|
| It never refuses | 352 / 580 | 430 / 613 |
| It refuses after 30 ms of exports during an upload | 294 / 388 | 483 / 737 |
| It always refuses during an upload | 271 / 353 | 505 / 734 |

## What remains
- An upload has one path per hop. Only a builder that sends different ranges to two guarantors would spread it, and that needs a new stream for clients.
- A lost request of one packet waits for a probe timeout, which includes 350 ms of acknowledgement delay. On the VMs, under 0.5% of shares and signatures were over 100 ms late, so it was left.
