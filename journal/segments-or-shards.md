# Imports: whole segments or shards

## Problem

The exporting package's three guarantors can send whole segments from their caches (CE 148). The assurers can send
shards, which is the only source that retention promises. Which should an import try first, and for how long?

## Measurements

The `imports` example, as described in `hedged-fetch.md`; both paths are in the tree. Medians of ten fetches, in
virtual time without CPU cost. The complete table is in `runs-up-to-6912f48.md`.

| Imports / packages | Round trip | Segments: ms | requests | MB | Shards: ms | requests | MB |
|---|---|---|---|---|---|---|---|
| 4 / 1 | 30 ms | 34 | 1 | 0.02 | 34 | 549 | 0.07 |
| 100 / 10 | 30 ms | 40 | 10 | 0.45 | 44 | 549 | 0.93 |
| 100 / 10 | 3 regions | 89 | 10 | 0.45 | 29 | 549 | 0.93 |
| 3,072 / 1 | 30 ms | 263 | 24 | 14.1 | 243 | 402 | 15.2 |
| 3,072 / 256 | 30 ms | 256 | 256 | 13.7 | 304 | 390 | 18.9 |
| 3,072 / 256 | 3 regions | 336 | 256 | 13.7 | 289 | 384 | 18.6 |

## Choice

Segments first, shards on a soft timeout. The expectation was that whole segments are faster. They are not: both paths
run near the link rate, and across regions shards win, because the nearest third of all validators is closer than the
nearest of three guarantors. What segments save is work. A small import is one request instead of 549, each with a disk
read, and needs no decoding. If all 341 cores imported from shards in each slot, that would be 187,000 requests.

The price is the wait when all three guarantors are dead: 402 ms instead of 34 ms for a small import. The wait is at least
200 ms, so that a scheduling delay on a loaded guarantor does not turn one request into 549.

## What each change gained

| Change | Case | Before, median ms | After |
|---|---|---|---|
| Pacing chunks at the link rate | 1,000 imports of 10 packages | 295 | 105 |
| Starting shards by progress, not after three times the transfer time | 3,072 imports, guarantors dead | 1,343 | 749 |
| | The same, guarantors at 10 Mbit/s | 1,365 | 800 |

## Popular segments

A guarantor admits cached replies at half its link rate, with bursts of 250 ms, and refuses beyond that. A hundred
cores that each import 40 KB are all served; of a hundred that then ask for 1 MB, one guarantor serves 12 and refuses the
rest at once, and those go to the other two or to shards. A unit test checks these counts; the case was not timed.

Importers keep no cache of fetched segments. It would cost memory on every validator and help only repeated imports.
