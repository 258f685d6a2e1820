# Imports from slow and distant sources

## Problem
With a tenth of the validators slow, packages that import thousands of segments from hundreds of packages missed their
slot. `slow-assurers.toml` reproduces it. An earlier form of it, with eight importers on capped CPUs and 4 s slots, gave
6912f48 48 of 56 packages inside the slot beside late validators, and 2 of 56 beside throttled ones (one run, on a shared
host that others loaded). Throttled peers also cut the transport's send rate, which `slow-peers.md` describes.

## Idle-only exporting (CE 240): removed
A guarantor that forwarded an upload refused to export, and the importer tried another one within 60 ms. `full-size.toml
--slots 12 --slot-ms 2500` on a 32-core VM, one binary with the refusals on and off, three alternating runs, in ms:

| | On | Off |
|---|---|---|
| Second signer has the bundle, median: `data` | 211, 225, 222 | 233, 233, 232 |
| The same: `imports` | 245, 272, 248 | 249, 242, 241 |
| p99 to the receipt, worst class, with refine | 1,730, 1,809, 1,669 | 1,674, 1,812, 1,685 |

It moves about 12 ms from one class to the other, and leaves the p99 as it was. A stream kind, three constants and the
detour logic went with it. It was not compared across regions, where it rarely applied.

## Each change
In virtual time: 2,000 segments of 200 packages, half of them evicted, 60 validators of which six are slow, 10 ms round trips
(`slow_validators_cost_a_fetch_from_many_sources_one_hedge_delay`).

| Change | Healthy | 10 Mbit/s | Mute |
|---|---|---|---|
| Before, six random validators | 265 | 270 | 457 |
| Two guarantors that lack a package suffice to turn to its shards | 222 | 241 | 413 |
| The same code, with the six in different groups | 222 | 221 | 380 |
| A chunk's hedge delay counts the bytes queued ahead of it, not all in flight | 222 | 221 | 345 |

Two mute guarantors of one source still cost a hedge delay each.

Chunks are also requested in descending order of their nearest holder's round trip, so that near ones arrive while the
requests for distant ones travel. Its own gain was not measured on processes.

**Not built:** shards in place of a distant guarantor. In the target's regions that is nearer for about one source in
eight, and costs 549 requests each time.

## On processes
One run each. They include the changes to the transport and to stripes, so they do not show the gain of this file's alone.

| Scenario | Host | Result, ms |
|---|---|---|
| `import-fan-out --slots 19`: p99 of `scatter`, healthy and with 341 mute | 32-core VM | 1,139 and 1,531 |
| `slow-assurers` | 32-core VM | All 84 importers inside the slot; p99 1,236 |
| An earlier build, `slow-assurers --slot-ms 3000` | 32-core VM | 83 of 84 importers inside the slot; the other took 3,562 |
| Three groups of `target-cold`, `--mtu 1452`: p99, healthy and with 200 mute | Shared, loaded | 1,258 and 1,178 |
| Three groups of `target-internet`: the lead's imports, median and maximum | Shared, loaded | 276 and 403 |
| `full-size-wan`: the same | Shared, loaded | 307 and 623; 6912f48 on the VM, 496 and 847 |

## What remains
In the sample of `target-internet`, the most distant guarantor took 640 to 785 ms for 3,072 imports, where a transfer time
and a round trip are 380. Three importers share the exporters' uplinks there, but the cause was not established.
