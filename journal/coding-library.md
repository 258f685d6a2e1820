# The Reed-Solomon library

All figures: one core of a 32-core Zen 5 virtual machine that other builds kept busy (load average
10 to 100). Alternatives ran alternately. Times moved by up to 50% between runs.

## Problem
A guarantor codes up to 26 MB into 1,023 shards per package, and an importer decodes from up to 341
erasure patterns. The shards must equal the JAM vectors, which fixes the field, the basis and the
evaluation points. Two crates implement that code.

## Which crate
Each crate's own encoder and decoder, batched in column blocks (`cargo bench -p coreguard-coding`;
minimum of 7, two runs):

| | `reed-solomon-simd` 3.1.0 | `commonware-cryptography` 2026.10.0 |
|---|---|---|
| Best engine | AVX2 | AVX-512 with GFNI |
| Decode 13.8 MB, V = 1,023 | 55, 59 ms | 34, 36 ms |
| Decode 13.8 MB, V = 9 | 22, 23 ms | 10, 11 ms |
| Decode 5 KB with a new erasure pattern | 385, 389 µs | 91, 97 µs |
| Whole specifier, with `blake2b_simd::many` | 424, 511 ms | 431, 440 ms |
| Tables per process | 8.8 MB, 10 ms (commonware's copy of that engine) | 2.6 MB, 2 ms |

**Choice: commonware.** It decodes faster, and its GFNI tables save 6 GB across 1,023 processes on
one host. For encoding the choice hardly matters, because hashing and page faults dominate.

The cost: the module is marked alpha, so the version is pinned and the tests compare it with
`reed-solomon-simd` at all 340 validator counts. It also brings unrelated cryptography: this crate's
tree has 89 packages, even with default features off to avoid building BLS.

## The library's transforms, with our own decoder around them
The first version called `LowRateDecoder`. At V = 1,023 it transforms a 2,048-point domain twice and
evaluates about 1,200 points, of which at most 342 are needed. That many rows also leave only 256
bytes per row in a cache-sized block. The missing originals all lie in the first 512 points, and the
derivative there needs one 512-point inverse transform per occupied coset and one forward transform
(the derivation is on `restore_originals`). That is about 80 lines on the public `Engine` trait.

| Three runs each | `LowRateDecoder` (`440bf2c`) | Per coset (`a5eb6bb`) |
|---|---|---|
| 13.8 MB, V = 1,023 | 40, 42, 59 ms | 14, 15, 21 ms |
| 18 segments, new pattern, V = 1,023 | 217, 309, 337 µs | 89, 115, 126 µs |
| 13.8 MB, V = 24 | 11, 12, 15 ms | 7.6, 8.5, 11 ms |

With this and the faster hash, 3,072 imports from 341 patterns went from a median of 169 ms to 69 ms;
the target is 150 ms. Coset blocks of 128, 256 and 512 KiB differed by less than the noise.

## Failed: huge pages
A maximum package writes 66 MB of fresh memory, so `8b1843b` ("Ask for huge pages for large shard
buffers") used `MADV_HUGEPAGE`. It looked good in a tight loop. In the benchmark, where seconds pass
between runs, it was slower than before. Specifier in ms, first call after a 3 s pause and the call
right after it, 7 runs each:

| | First call: min, median, max | Second call: median |
|---|---|---|
| Plain `Vec` | 179, 209, 323 | 194 |
| `MADV_POPULATE_WRITE` | 174, 200, 251 | 203 |
| `MADV_HUGEPAGE` | 151, 374, 455 | 151 |

The likely cause is that this guest reports free 2 MB blocks to its host (`virtio_balloon` free page
reporting, after 2 s), so a fresh huge page faults on the host too. Packages arrive 6 s apart, which
is the slow case. Removed in `496f6b4`. Populating gained too little to keep. Reusing buffers would
avoid the faults, but would keep 66 MB in every process that once coded a maximum package; it is
untried. Original bundle shards are slices of the input, which avoids 14 MB.

## Checking a rebuilt bundle needs the exports
A reader with R verified CE 138 shards knows R segment-shard roots, and the erasure root needs all V.

- Comparing the re-encoded bundle with the R known leaves proves nothing: R shards always agree with their own decoding.
- Collecting all V roots fails when any validator is down.
- Using the roots when all are at hand and the exports otherwise gives two different predicates. With a valid bundle and invalid segment shards, one reader accepts and another rejects.

So every reader re-encodes both (`verify_encoding`). This doubles the download for a maximum package.
