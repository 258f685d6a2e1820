# The cost of Ed25519

## Problem
In `scenarios/full-count.toml`, curve arithmetic was over a quarter of the busy time. Each slot has 348,000 assurances
to sign, 696,000 guarantor signatures to verify in batches of about 18, and 464,000 assurances to verify in batches of 683.
The largest single symbol was the field exponentiation that decompresses a point.

## Options
Microseconds per signature, the minimum of 100 runs on one AVX-512 core of a busy host.

| | Sign | Batch of 18 | Batch of 683 |
|---|---|---|---|
| `ed25519-zebra` 5 | 15.7 | 14.3 | 10.8 |
| Of that, decompressing the key | | 3.8 | 3.8 |
| Of that, the multiscalar multiplication | | 4.9 | 2.6 |
| AWS-LC | 7.1 | No batches | No batches |
| `commonware-cryptography-curve25519` | 7.1 | 7.1 | 3.6 |

- The commonware crate is the fastest, but it prefixes every message with a namespace, so it cannot verify JAM's
  guarantee signatures. For assurances alone it would save 1.6 CPU-seconds per slot more than the choice below,
  for a changed receipt format and an alpha dependency.
- `ed25519-simd` needs AVX-512 at compile time and has no fallback. Not measured.
- One signature per batch of assurances: `batch-signatures.md`.

## Choice
AWS-LC signs; it was already in the build. Batches use our own 20 lines of ZIP 215's equation over `curve25519-dalek`,
because no library takes decompressed keys together with the cofactored check. Single signatures stay with
`ed25519-zebra`, and the tests compare the two on every changed bit and on all encodings of small-order points.

By the unit costs above, signing saves 3.0 CPU-seconds per slot and the key cache 4.4, of about 115.
On a 32-core machine without AVX-512, `full-count.toml --slots 7` took 109.5, 109.8 and 127.7 CPU-seconds per slot at
`350e78a`, and 96.0, 96.7 and 98.4 at `6a680f6`, alternately. That includes every other change between them. p99 was 514
to 820 ms against 393 to 499.

## Wrong guess
That the allocator mattered, since `malloc` had a tenth of the samples. One run each gave 120 CPU-seconds per slot
with glibc, 114 with mimalloc and 115 with jemalloc, which is within the spread between runs. With 1,023 processes on
32 cores, the allocator is probably just the first to touch a cold cache line.
