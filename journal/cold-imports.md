# Imports from assurers: liars, disks and slow CPUs

## Problem
`import-fan-out.toml` runs 1,023 processes on 32 cores, so its limit is CPU time per request. With 100 liars and 100 late
validators, the median import took 2,502 ms instead of 77, and 73% of the packages were inside their slot. The late ones
were not the cause. After a wrong segment, a fetch asked 549 assurers again and then each of them for proofs, and
repeated that if one liar passed.

## Locating liars
`hedged-fetch.md` had rejected a second decoder, as a saving of two round trips on a rare path. That was wrong: it
saves most of the requests when there is least room for them. A random combination of a row's words is one symbol
of a codeword, so one run of Berlekamp-Massey per package finds every altered row. The fetch keeps its rows and
gathers 40% more.

A row that differs proves nothing against its sender, since two guarantors can commit to shards that are no
encoding. Suspects are therefore left out at once, but recorded only after they fail CE 140.

The `imports` example, in virtual time; median milliseconds with those liars.

| Round trip | Imports / packages | Proofs from all | Located | Requests now |
|---|---|---|---|---|
| 30 ms | 100 / 10 | 144 | 120 | 779 |
| 30 ms | 3,072 / 1 | 644 | 426 | 752 |
| Regions | 100 / 10 | 105 | **208** | 866 |
| Regions | 3,072 / 1 | 586 | 481 | 735 |

Small fetches across regions lose, because the surplus rows and their suspects are in the next region.

## The disk
An assurer read each 1 KiB block of each record in turn, and large appends no longer leave them in the page cache. It
now advises the kernel of all heads, and then of each record's blocks, before it reads. A probe with that pattern, of
100 uncached records with ten blocks each, on a disk that others were saturating: 426, 8,505 and 3,294 ms in turn, and
12, 10 and 38 ms with the advice. One read over all of a record's blocks was dropped: it copies 37 KB to use ten shards.

## Fewer requests
- With `import_path = "shards"`, stripes start at 3 R imports. At 256 they added two fifths to the requests here.
- Assurers that were all slow alike counted as overdue, which starts a second wave. That now waits until replies stop
  arriving steadily. The example's times with 341 mute assurers are unchanged.
- A co-guarantor that acknowledges packets gets twice the own time to the first segment before its stripe is taken over.

## On 1,023 processes
One run each on an idle 32-core host. Both have stripes and the advice. The second adds the location of liars, the
first item above, and no advice for small recent records. The other two items came later and **were not measured at
this size**.

| | Before | After | Bound |
|---|---|---|---|
| Liars and late validators: inside the slot | 73.4% | 99.0% | 90% |
| The same: median import, ms | 2,502 | 204 | |
| `importer` p99: healthy, 341 mute | 2,060, 2,698 | 1,421, 1,213 | 1,500, 2,000 |
| `scatter` p99: healthy, 341 mute | 1,831, 4,154 | **1,751, 3,411** | 1,500, 2,000 |
| CPU-seconds per slot | 123 | 106 | |

`scatter` still misses. One such package makes at least 549 assurers look up 300 records each, and its fetch takes
432 ms at the median on these shared cores. A copy with 225 validators on five saturated CPUs collapsed with and
without the last two items, and on `4658bd1` too.

Not tried: a smaller first wave for requests with many records, and dropping a queued request whose stream was cancelled.
