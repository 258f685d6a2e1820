# The alt-DA gateway

## Problem

A rollup team had to write a client before it could try the network. Most rollups that buy data availability run the
OP Stack, which speaks HTTP to an alt-DA server.

## What the client's source adds to the specification

- The specification says that `POST /put` returns a hexadecimal commitment. `op-alt-da/daclient.go` decodes raw bytes.
- `GenericCommitment.Verify` accepts anything, so the server is the only verifier.
- A 404 becomes a fatal error of derivation once the challenge window has passed (`damgr.go`). So an unknown path and a
  commitment of another network give 400.
- One fork of the client fails over to Ethereum on a put's 503, so the concurrency limit gives 429. It also appends a
  query to each get.

## Decisions

These were reasoned, and only the chosen variant was built.

| Question | Chosen | Rejected |
|---|---|---|
| What a commitment names | The content: segments root, length and BLAKE3 hash. A retry gives the same commitment on any gateway, and a later put extends its retention. | The report hash is shorter and needs no second hash, but each retry would give another commitment, and one on the L1 could never be renewed. |
| Why a hash beside the root | The root covers zero padding, so a commitment with a changed length would return bytes that nobody put. | |
| Retries | Concurrent and recent puts of one input share a submission, in memory. | A journal on disk would prevent a second package after a crash. That package is harmless here, and the journal would cost an fsync per put. |
| 404 | A quorum of synced validators denies the root, each by its own clock. | The library's `NotFound` rests on a third plus one, and its `Expired` on the local clock. |
| Outage of a put | 503 once a check every 3 s finds no quorum | Waiting for the 90 s timeout would fill the concurrency limit, and turn the outage into 429. |
| HTTP | `hyper`, which the RPC server already uses | `axum`, a further dependency for five routes |

## Measurements

One run of `examples/gateway_benchmark.rs` with `--concurrency 16`, against 24 validators (8 cores, 6 s slots) on a
shared host with a load average above 100, in the dev profile. Each row is the median and range of 21 alternating calls.

| Input | `build` and `submit_work` | Put |
|---|---|---|
| 100 bytes | 14.5 ms (8.6-24.2) | 8.6 ms (3.0-39.6) |
| 1 MB | 68 ms (36-101) | 67 ms (49-112) |
| 12 MB | 211 ms (129-415) | 226 ms (167-363) |

At 12 MB the medians differ by 14 ms, against a target of 10 ms. The spread is far larger than that, so it needs a
release build on a quiet host. Over 18 s the gateway did 6.4 puts per second of 100 KB and 5.4 of 12 MB. That includes
the cores' burst allowance: two packages per core and slot sustain 2.7 per second.
