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

## Starved puts

`checks/alt_da.py` counted one 503 on a healthy network in each of two runs. With more puts than the cores admit, a refused put backs
off for up to 2 s, while the caller's next put is sent at once and takes the capacity. A batcher may answer 503 by failing over to its L1.

A limit of one submission per core would be fair, but would give up the cores' burst allowance and tie the rate to the latency. It was
not built. Instead, new puts wait while any put is refused as `RateLimited` or `Overloaded`. Three rounds of 16 concurrent puts for
10 s, with 4 cores and 1 s slots, in the dev profile with both variants running at once:

| | Puts per round | Median | Slowest |
|---|---|---|---|
| Before | 128, 110, 115 | 0.7, 1.0, 0.9 s | 7.8, 8.8, 12.2 s |
| With the backlog | 131, 111, 115 | 1.4, 1.7, 1.5 s | 3.6, 3.4, 3.5 s |

## Measurements

One run of `examples/gateway_benchmark.rs` with `--concurrency 16`, against 24 validators (8 cores, 2 s slots) on a
shared host with a load average above 100, optimized without LTO. Each row is the median and range of 21 alternating calls.

| Input | `build` and `submit_work` | Put |
|---|---|---|
| 100 bytes | 15 ms (7-97) | 14 ms (8-55) |
| 1 MB | 26 ms (22-36) | 30 ms (25-38) |
| 12 MB | 135 ms (119-162) | 154 ms (133-222) |

At 12 MB the medians differ by 19 ms, against a target of 10 ms. On that host the HTTP upload alone takes 8 to 16 ms. Over 18 s the
gateway did 10.8 puts per second of 100 KB and 9.1 of 12 MB. That includes the cores' burst allowance: two packages per core and slot
sustain 8 per second.

A release build under `chrt --rr 1`, at a load average of 37, gave 7.0 and 7.8 ms, 22 and 24 ms, and 126 and 138 ms, so 12 MB still misses.

A wrong measurement: the benchmark first put the input that it had just submitted. On the same core and in the same slot that is the same
package, so a put of 100 bytes seemed four times as fast as the library.

## Uncertified inputs

A get fetched the segments of any guarantee, which a guarantor's cache serves before, and without, a certificate. It now also
needs `find_certified_guarantee`, which runs beside the fetch.

With a third of the validators down, a recent certified package looks like one that was guaranteed during the outage. No
validator serves a stored certificate. A rollup's node must not guess, so it gets 503, unless its own client has seen the package
certified. `fetch` and JIP-2's reads are how data is recovered in such an outage and how builders read guaranteed parents, so
refusing there would break a promise. `fetch` reports `is_certified` instead. Followers, and thus the example rollup, were already right.

## A slow uplink

32 clients put inputs that each take 9.6 s of the link, with a timeout of 90 s. The simulation has 2.4 MB at 2 Mbit/s, for the
time of 30 inputs.

| Variant | Commitments |
|---|---|
| All puts upload at once | 0 |
| A queue, and the timeout counts from a put's arrival | 9 |
| A queue, and the timeout counts from its start | 25 |
| The same, with one upload at a time | 25, but small puts on a distant link wait a round trip for each other |

A queue alone is not enough: it starts each put just before its deadline. The request still ends at `--timeout-secs`, and its
retry joins the submission.

The budget of concurrent uploads is 1 MiB plus what was uploaded in the last second. My first plan was to use the endpoint's
`get_send_rate_mbit`, but the node-wide window reacts only to loss on three connections, and an upload has one.

With real processes on a busy host, 12 MB and 10 Mbit/s for 200 s, five runs gave 17, 18, 17, 17 and 17 commitments of a possible
21. One client alone gets 17. Release 0.3.0 gave 10 in one run here, and 2 or 3 in earlier ones. A retry can get 429 while its own
submission holds one of the 32 permits.
