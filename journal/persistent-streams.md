# A stream per request, or one persistent stream per peer

## Problem
JAMNP-S opens a stream for each request. At full count a bare exchange costs about 390 us of CPU, and `shard-relay.md`
dismissed persistent streams by argument alone. How much of that cost is the stream?

## Method
Commit `b8d944a` adds `--transport persistent` to `examples/mesh.rs`; `9a1cf98` removes it. Each pair of processes shares
one stream for the requests and replies of both directions. A frame is a 12-byte header with a request ID, then the
payload, so replies may overtake each other. The streams are opened before the timed slots.

The engine pings a connection that has an open stream and is silent for 1 s. With persistent streams that is every
connection, always. So there is a second variant, built for these runs only, in which `engine/liveness.rs` has
`!self.is_established` instead of `!self.streams.is_empty() || !self.is_established`. It does not notice a peer that dies
while a reply is outstanding, so it is the most that persistent streams could gain.

Machine, commands and engine commit are those of `quic-library.md`. Median (range) of three alternating runs; no request
failed. "Slowest reply" excludes the server's 10-200 ms delay.

## Results
| One host at full count: 1,023 processes, MTU 8,900 | Stream per request | Persistent, no pings |
|---|---|---|
| Opening the streams, once | | 3.3 s, 104 CPU-s |
| kB per connection end: idle, after 1 KB, after 77 KB | 21.6, 22.9, 25.4 | 23.3, 24.1, 25.9 |
| 1 KB: CPU-s per slot | 137 (134-140) | 137 (136-138) |
| 1 KB: datagrams per exchange | 3.03 | 3.03 |
| 1 KB: slowest reply, ms | 71 (62-91) | 75 (67-83) |
| 77 KB (saturates the host): CPU-s per slot | 189 (185-199) | 189 (186-190) |
| 77 KB: slowest reply, ms | 1,226 (1,164-3,383) | 1,224 (1,120-1,375) |

| One host: 400 processes, MTU 1,452 | Stream per request | Persistent, no pings | Persistent, engine unchanged |
|---|---|---|---|
| 1 KB: CPU-s per slot | 20.3 (18.1-21.1) | 20.0 (19.3-20.7) | 116 (114-118) |
| 1 KB: datagrams per exchange | 3.02 | 3.03 | 21.1 |
| 1 KB: slowest reply, ms | 11 (9-13) | 10 (9-11) | 14 (13-15) |
| 77 KB: CPU-s per slot | 33.6 (31.1-38.7) | 33.4 (32.6-34.0) | 130 (130-130) |
| 77 KB: slowest reply, ms | 44 (43-66) | 47 (42-54) | 96 (79-106) |
| Cores busy while idle | 0.1 | 0.1 | 16 |

The unchanged engine was not run at 1,023 processes: 6.5 times the connections would need about 100 cores for pings.

## Choice: a stream per request
Even at their best, persistent streams gain nothing measurable. A QUIC stream has no handshake, and the engine already
returns stream credit in the reply's packet (`transport.md`, decision 2). Both designs therefore send the same three
datagrams and wake the same processes, and that is where the CPU goes.

They would also cost what a stream provides for free: cancelling one request, a traffic class per request, no
head-of-line blocking behind a 12 MB bundle, knowing when to watch a peer, and JAMNP-S's wire format.
