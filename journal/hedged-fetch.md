# Hedged fetch: fixed or adaptive over-asking

## Problem

An import needs any 342 of 1,023 assurers. With 341 of them mute, a fetch should take at most twice its healthy
time. A guarantor fetches only every few slots, so the first fetch after the fault has no useful history.

## Method

The `imports` example: real QUIC against 1,023 mock validators, in virtual time, 500 Mbit/s links with 50 ms
queues, 30 ms round trips, ten seeded fetches per cell. CPU time is not modelled, so the shared host does not affect
the figures. A failed fetch counts as its 6 s timeout. All policies are in commit `e90a531`, "Send the whole first
wave, and leave slow guarantors by their progress".

## Options

- **Fixed:** ask a multiple of R, and replace a request after a failure or 3 s.
- **Reactive:** ask R + R/16, and more when requests are overdue.
- **Adaptive:** reactive, with a first wave that tolerates a silent third as far as the extra bytes are cheap.

Median / maximum in ms; requests and MB received are for the healthy fetch.

| Imports | Policy | Healthy | 341 mute | Requests | MB |
|---|---|---|---|---|---|
| 100 | Fixed 1.1 | 42 / 43 | timeout | 376 | 0.6 |
| | Fixed 1.65 | 44 / 44 | 43 / 43 | 564 | 1.0 |
| | Reactive | 42 / 42 | 150 / 158 | 364 | 0.6 |
| | **Adaptive** | 44 / 44 | 43 / 44 | 549 | 0.9 |
| 1,000 | Fixed 1.1 | 104 / 105 | timeout | 376 | 4.8 |
| | Fixed 1.65 | 104 / 106 | 118 / 121 | 564 | 7.2 |
| | Fixed 3 | 105 / 105 | 117 / 122 | 624 | 7.8 |
| | Reactive | 105 / 105 | 247 / 461 | 358 | 4.6 |
| | **Adaptive** | 105 / 105 | 117 / 191 | 520 | 6.7 |
| 3,072 | Fixed 1.1 | 243 / 245 | timeout | 376 | 14.2 |
| | Fixed 1.65 | 244 / 244 | 317 / 324 | 447 | 16.7 |
| | Reactive | 244 / 245 | 377 / 417 | 348 | 13.1 |
| | **Adaptive** | 243 / 244 | 327 / 334 | 402 | 15.2 |

## Choice

Adaptive. Reactive is the cheapest, but a second wave costs the detection time plus a round trip, so a small fetch
takes 3.6 times as long. No reaction can meet a factor of two when the healthy fetch is one round trip; the insurance
has to leave with the first wave. That costs 185 more requests per small fetch.

Fixed 1.65 is as fast as adaptive under exactly this fault, and its worst case at 1,000 imports is better. It loses
because it has no answer to a worse one: with 40% silent its 564 requests yield 338 replies on average, and it waits
for the hard timeout. It also moves 8-10% more bytes on large fetches.

With hedging disabled (exactly R requests), the mute fetch fails at its 6 s timeout; a test asserts that.

## What each change gained

| Change | Case | Before, median ms | After |
|---|---|---|---|
| Pacing requests at the link rate (`1797a2d`) | 1,000 imports, healthy | 182 | 104 |
| | 3,072 imports of one package | 331 | 244 |
| | 3,072 imports of 256 packages | 544 | 304 |
| Always sending the whole first wave | 1,000 imports, 341 mute | 178 | 117 |

## Wrong guesses

- **The link shares itself fairly.** Each assurer sends at its full rate, so 400 replies overflow the reader's queue,
  and a lost last packet waits for a 200 ms timeout. Over-asking hid this, because other replies replaced the lost
  ones: unpaced, Fixed 1.1 took 278 ms for 1,000 imports and Fixed 3 took 173 ms. Pacing removed the cause.
- **Slow start at the assurers helps too.** The transport's `set_fan_in` addresses the same overflow. Together with
  pacing it only adds round trips: 3,072 imports took 294 instead of 243 ms, and 430 instead of 327 ms with mute
  assurers. It now applies to CE 139 only, whose requesters are other implementations.
- **The allowance can shrink as replies arrive.** Silent peers accumulate among the pending requests, so a paced
  fetch stopped asking early and then had to wait for the soft timeout.

## Not built

- **Preferring the uncoded shards.** It saves the decode only if all 342 holders answer, so the slowest of them would
  set the time again, and it concentrates a core's reads on one third of the validators.
- **Locating liars algebraically** from the surplus replies. It would save two round trips on a rare path, at the cost
  of a second decoder. Probing with CE 140 takes 144 ms for 100 imports and 584 ms for 3,072, with 100 liars.

## Where it misses

With three regions (15, 85 and 180 ms) a healthy fetch of 100 imports takes 29 ms and a mute one 93 ms. The nearest
region then has about 341 live validators, so the R-th fastest is usually 85 ms away. Asking all 1,023 has the same
worst case. At 1,000 imports there is room: adaptive takes 214 ms, Fixed 1.65 171 ms and Fixed 3 101 ms.

## Real processes

One run each of `import-fan-out.toml` scaled to 102 validators with 3 s slots, in a development build on a heavily
shared host, so the times are indicative only. All invariants and expectations held. The importer class's p99 to receipt,
minus refine, was 110 ms healthy and 311 ms with 34 mute validators; the 3,072-import class's was 466 and 932 ms.
With ten liars and no other fault, the slowest import took 391 ms. With ten validators also delayed by 3 s, one import
took 5 s; its guarantor was probably one of them, but that was not confirmed.

## On 1,023 processes
`scenarios/import-fan-out.toml` on eight 8-core machines, one run each. The figure is p99 from
admission until the imports arrived, healthy and then with 341 mute assurers.

| | `importer` | `scatter` (3,072 imports from 300 packages) | In slot with 341 mute |
|---|---|---|---|
| Hedged (`b8cab6b`) | 218, then 228 ms | 914, then 1,327 ms | 100% |
| `--no-hedging --slots 22` (`0f5ced1`) | 429, then 15,420 ms | 444, then 18,800 ms | 53% and 38% |

Hedging is not free for the largest fetches when all is healthy: 914 against 444 ms, over 14 fetches
each, on different commits. That was not followed up.

On one host (`17c5b61`) the `scatter` class missed the factor of two: 360, then 1,106 ms. Its first wave
was capped at 16 ms of extra replies, about 20 requests, so a silent third cost two more waves, each
after a soft timeout. The first wave now always tolerates a silent third. It is paced and stops when the
fetch ends, so a healthy fetch sends little of the surplus. One run each, healthy and then mute:

| First wave | `importer` p50 | p99 | `scatter` p50 | p99 |
|---|---|---|---|---|
| Capped | 45, 69 | 159, 182 | 181, 728 | 360, 1,106 |
| Always tolerant | 51, 72 | 133, 327 | 227, 425 | 377, 644 |

The worst class now takes 1.7 times its healthy p99. The `importer` class took 2.5 times in this run and
1.1 times in the one before; its p99 is the third slowest of 240 fetches of very different sizes, and
whether the change or the host's noise moved it was not established. In the simulation, 3,072
imports with 341 mute went from 327 to 263 ms, healthy fetches kept their time and received 9% more bytes,
and fetches among liars went from 584 to 644 ms. The tables further up predate this change.

## The bound on a slower host
`import-fan-out.toml` had passed on one host with a p99 of 884 ms for the `scatter` class. Three hours later, `6a680f6`
gave 2,374 there. To tell a regression from the machine, the old and the new commit ran alternately with `--slots 14`.

| | `350e78a` | `6a680f6` |
|---|---|---|
| p99 of `scatter`, the slowest of 14 packages | 1,882, 1,691 | 2,120, 1,630 |
| Median `signed` stage, which is one fsync; 1.6 ms in the passing run | 26, 6 | 20, 12 |
| CPU-seconds per slot | 113, 99 | 109, 96 |

The old commit misses too, so the host had become slower; two pairs cannot exclude a small regression. The slowest
packages lose time in every stage at once: 720 ms importing, 130 verifying, 190 encoding, 270 signing and 560 scattering
in one of them, against medians of 349, 19, 39, 2 and 153 in the passing run. No change was tried.
