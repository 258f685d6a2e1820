# The builder's check and the follower in Python

## Problem

A Python builder had to trust two guarantors, because it could not compute an erasure root. The client is also the
independent check of the protocol document, so a binding to the Rust encoder would have defeated its purpose.

## Decision

An additive FFT on NumPy, with one table lookup per multiplication. The roots equal those of `coreguard commit` at
6 to 1,023 validators. The check is on by default for `publish`. Python has no PVM, and the document does not define
the exports of `compute`, so for those the caller supplies the outcome or gets a warning.

## Measurements

Shared host, four CPUs for the client and 24 validators. Milliseconds to submit 12 MB in a new process, median
and range of five alternating runs. At 1 KB every variant took 29 to 51 ms.

| Variant | Time |
|---|---|
| Before the check existed | 338 (301-387) |
| `report_check=False` | 312 (292-349) |
| Whole-matrix FFT and recursive trees, started after the upload | 1,283 (972-1,662) |
| Column blocks of 1 MiB, truncated FFTs and iterative trees | 782 (762-1,037) |
| The same, started at once (chosen) | 637 (488-916) |

A later run of the chosen variant with `python/benchmark.py` took 807 ms (561-1,126).

| Change by itself | Before | After |
|---|---|---|
| Column blocks: encoding 12 MB at 24 validators, best of three | 409 ms | 77 ms |
| The same at 1,023 | 321 ms | 334 ms |
| Four threads at 24 validators, wall and CPU time | 77 and 80 ms | 71 and 199 ms |
| The same at 1,023 | 334 and 335 ms | 275 and 578 ms |
| NumPy in the decoder: 12 MB at 1,023 without 114 uncoded shards, three runs | 7.3 to 11.5 s | 2.3 to 2.6 s |

The threads are in the commit "Encode column blocks on four threads in Python". At 1,023 validators both roots of
12 MB take 1.8 to 2.2 s, down from 4.2 s. Most of that is 3.2 million `hashlib` calls for the segment-shard trees.
Blake2b across NumPy lanes, or a process pool, was not tried.

Following 100,000 packages of the `follow_history` example takes 34.9 to 35.5 s, against the CLI's 6.2 s in
[follow.md](follow.md). The profile attributes about 13 s to Ed25519. A fast path for one-byte naturals gained nothing
measurable. The shuffle is cached, since at 1,023 validators it took 1.1 ms per guarantee.

## Wrong guesses

- A computing thread was expected to delay each datagram through the GIL, so the check first waited for the upload.
  NumPy releases the GIL often enough, and waiting cost 145 ms.
- The CLI's cursor file was assumed to hold one cursor. It has one per line, which the documents did not say.
- Asking guarantors for the package of each surveyed report (CE 247) let one silent guarantor of 256 false reports
  time a lookup out. A survey rebuilds from shards only.

## Coding in the `coreguard` binary

Both roots of 12 MB take 0.29 s of CPU time in NumPy at 24 validators and 1.9 s at 1,023, which is more than the whole
upload, so a Python worker process could not bring the check within 5% of `submit`. `Client(binary=...)` runs
`coreguard commit` instead. It is not the default, because the package does not ship that executable.

One run of `python/benchmark.py`: 12 MB, 24 validators in the dev profile on a busy shared host, five alternating
submissions each. The first and last rows do not differ measurably, but the spread is far above 5%.

| Check | Median and range in ms |
|---|---|
| None | 255 (152-304) |
| NumPy | 453 (404-557) |
| `binary` | 214 (194-311) |
