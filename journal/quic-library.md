# QUIC library: our engine over quinn-proto, s2n-quic or stock quinn

## Problem
The engine (`transport.md`, decision 1) was chosen against one probe of stock `quinn`. The same probe found that
s2n-quic needs half of quinn's memory. Neither had run the engine's own benchmark.

## Method
Commit `b8d944a` ("Run the mesh benchmark on s2n-quic, quinn and persistent streams") adds `--transport` to
`examples/mesh.rs`; `9a1cf98` removes it. The runs used that benchmark code on the engine of `350e78a`.

All share the wire format, rustls with ring, mutual Ed25519, X25519, AES-128-GCM, 16 and 48 MiB windows, the socket
buffers (the kernel capped receiving at 4 MiB), 4 dials in flight, no keep-alive, and one copy of each received message.

| | Engine | s2n-quic 1.91 | quinn 0.11.12 |
|---|---|---|---|
| Congestion control | Its own, at `--link-mbit 10000`, since the others have no node-wide pacer | A fixed 1.56 MB window, unpaced | Cubic, starting from 1.56 MB |
| ACK delay | 200-250 ms | 225 ms | 25 ms, not configurable |
| Packets per offload batch | Up to 65,000 bytes | Up to 10, not configurable | 10; off above MTU 6,500, where the kernel refuses the batch |
| Sockets | 1 | 2: a client and a server | 1 |
| Failure detection, scheduler, fallback dials | Yes | No | No |

The last row favours the alternatives. Every figure is from one otherwise idle 32-core AMD EPYC virtual machine without
AVX-512 IFMA, as the median (range) of three alternating runs. "Slowest reply" excludes the server's 10-200 ms delay.

## One host at full count
`--processes 1023 --slots 2 --bytes 1000,77000 --mtu 8900` (quinn: 6,500). A slot has 348,843 exchanges and 192 CPU-s.

| | Engine | s2n-quic | quinn |
|---|---|---|---|
| Mesh, s | 16.6 (16.1-23.0) | 18.6 (17.9-18.9) | 20.1 (19.5-21.2) |
| Mesh, CPU-s | 520 (505-721) | 589 (572-601) | 640 (621-673) |
| kB per connection end: idle, after 1 KB, after 77 KB | 21.6, 22.9, 25.4 | **12.3, 13.2, 16.9** | 33.3, 34.9, 68.7 |
| 1 KB: CPU-s per slot | **137** (134-140) | 160 (158-160) | 156 (156-160) |
| 1 KB: datagrams per exchange | 3.03 | 4.00 | 3.92 |
| 1 KB: slowest reply, ms | **71** (62-91) | 122 (81-155) | 118 (117-148) |
| 77 KB: CPU-s per slot | **189** (185-199) | 202 (199-207) | 257 (249-439) |
| 77 KB: slowest reply, ms | 1,226 (1,164-3,383) | 2,969 (2,660-3,424) | Over the 12 s timeout |
| 77 KB: failed requests of 697,686 | 0 | 0 | 326 (188-252,104) |

77 KB saturates the host, so those latencies are CPU queueing. The engine's worst figures are all from the first run on
the fresh machine, whose virtual CPUs waited twice as long for the hypervisor as in any other run.

## One host with CPU to spare, at Ethernet's MTU
`--processes 400 --slots 1 --bytes 1000,77000 --mtu 1452`: 53,200 exchanges per slot, none failed.

| | Engine | s2n-quic | quinn |
|---|---|---|---|
| Mesh, CPU-s | 77 (74-98) | **70** (67-70) | 83 (82-84) |
| 1 KB: CPU-s per slot | **20.3** (18.1-21.1) | 25.8 (24.1-26.1) | 25.8 (24.8-26.1) |
| 1 KB: slowest reply, ms | 11 (9-13) | 9 (8-9) | 11 (11-12) |
| 77 KB: CPU-s per slot | **33.6** (31.1-38.7) | 41.5 (39.0-41.8) | 57.8 (56.2-62.6) |
| 77 KB: slowest reply, ms | 44 (43-66) | 48 (42-52) | 80 (76-105) |

## Bulk
`--processes 16 --slots 0 --bundles 100`: 8 pairs, 9.6 GB in requests of 12 MB. CPU-s per GB, both sides together.

| | MTU 1,452 | MTU 8,900 |
|---|---|---|
| Engine | 2.82 (2.72-2.92) | 1.43 (1.38-1.46) |
| s2n-quic | **2.52** (2.42-2.60) | **1.29** (1.28-1.31) |
| s2n-quic with Cubic | 2.72 (2.66-2.79) | 1.31 (1.20-1.35) |
| s2n-quic with aws-lc-rs instead of ring | 3.24 (3.23-3.43) | 1.69 (1.67-1.78) |
| quinn | 3.13 (3.06-3.38) | 2.75 (2.59-2.78), without offload |

## Choice: keep the engine
- s2n-quic saves 10% of bulk CPU, which is 4 ms per 12 MB transfer at MTU 1,452. It costs 16-27% more per small exchange
  and 7-24% more per 77 KB exchange. A package is a few bulk transfers and 1,023 exchanges, so the engine is cheaper.
- s2n-quic saves 9-10 MB per validator at full count. A whole validator uses about 46 of its 80 MB there, and CPU is the
  limit. If memory becomes the limit, this is the measurement to return to.
- A port would need a second UDP port per validator, or our own I/O provider that splits one socket between the client
  and the server, and a new scheduler and failure detector.
- Stock quinn wins nothing, and it alone failed requests under overload.

Not measured: s2n-quic with its own TLS library (s2n-tls), and any link with delay or loss.

## Wrong guesses
- "A configurable ACK delay gives s2n-quic three datagrams per exchange too." It went from 5.05 to 4.0. A frame trace shows
  that the server answers the final ACK with an ACK of its own. Raising the stream limit from 24 to 1,000 and
  `ack_elicitation_interval` to 255 did not stop that, and I did not find the cause. Without that datagram the gap for small
  exchanges would narrow; the same saving gained the engine 7%.
- "aws-lc-rs encrypts faster than ring." On this machine it cost 30% more per GB.
