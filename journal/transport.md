# Transport

## Problem
1,023 processes on one 32-core host must hold 522,753 connections in 55 MB each, and exchange 349,000 requests per
6 s slot in under 60 of the host's 192 CPU-s. An earlier probe with stock `quinn` needed 29 KiB per idle connection end
and 53-65 KiB after traffic, 24-34 s for the mesh, and 8.6 cores for keep-alives.

All figures below are from `examples/mesh.rs` on one virtual machine. The 1,023-process runs had it to themselves;
the smaller ones shared it. Each is one run unless a range is given, so small differences mean nothing.

## Decision 1: drive `quinn-proto` from one task
`quinn` gives each connection a task, a timer, a channel and a send buffer of 10 x MTU. It also hides what the
scheduler and the failure detector need: when a connection transmits, and `ping`. So one task drives all state machines,
and only `quinn`'s socket trait remains. The comparison here is with the probe; `quic-library.md` has a later one with
`quinn` and s2n-quic in the same benchmark.

| 1,023 processes, two runs | Probe with `quinn` | This crate |
|---|---|---|
| Mesh | 24-34 s, 600 CPU-s | 15.0-15.1 s, 465-470 CPU-s, 1.5% duplicate dials |
| Memory per connection end, after traffic | 53-65 KiB | 23-24 kB, counting the whole process |
| Largest loopback MTU | 6,500 | 16,000, since we size the offload batches |

The cost is an engine of about 2,200 lines, and one lock and one core per endpoint.

Dials are limited to 4 in flight, and a dial gives up its slot after 25 ms. So 340 dead peers delay the mesh by about
2 s, and a starved process dials more slowly because it runs less often.

**Mistake.** The first mesh cost 3.0 ms per handshake. `perf` showed P-384 arithmetic: this rustls version's default
key exchange order starts with it. Putting X25519 first gave 0.88 ms (250 processes, that run pinned to two cores).

## Decision 2: three datagrams per exchange
The first version needed 3.92: request, ACK after 25 ms, reply, ACK, and now and then MAX_STREAMS. Two changes
together, not measured separately, gave 3.03:

- **ACKs wait 200-250 ms**, so the reply carries the request's. quinn has no setting, and its ACK_FREQUENCY support
  caps the delay at max(RTT, 25 ms). We add `max_ack_delay` = 350 ms to the transport parameters and run the timer
  late. A lost lone packet now costs 350 ms more. Transfers of several packets keep fast recovery through a ping
  after 1.5 RTT + 25 ms, repeated at doubling intervals.
- **Stream credit travels with the reply**, by raising the limit by one and lowering it again.

**Wrong guess: that CPU follows the datagram count.** A quarter fewer datagrams saved 7% (27.7 to 25.7 CPU-s, 250
processes). The profile is flat, and every context switch costs about 105 us whatever the process then does. There
were 3.4-5.9 switches per exchange. I attribute the cost to cold caches and TLBs; the machine has no counters to confirm it.

| 1,023 processes: minimum interval between a process's wake-ups | CPU-s per slot | Slowest reply, beyond its delay |
|---|---|---|
| None (two runs) | 142, 133 | 72, 175 ms |
| 10 ms | 105 | 345 ms |
| 25 ms | 66 | 86 ms |
| 50 ms | 55 | 174 ms |

So **the transport alone misses the 60 CPU-s target**, and meets it only if the process sleeps in Tokio's park hook.
That hook belongs to whoever builds the runtime, because it delays every hand-off between threads and limits bulk
sending to 6 ms of link per interval. It gains nothing on a machine with one validator.

## Decision 3: probe a silent peer, and keep its connection
Closing and redialing would cost 232,000 handshakes when 340 paused validators return, and would never let a peer
with 3 s of delay finish a stream. Instead, unacknowledged traffic marks the peer unreachable, new opens fail, and pings
continue on the same connection. A ping also revives an unanswered dial without new cryptography. A restarted peer answers
with a stateless reset, whose key derives from its secret key. Connection IDs do not come from the seed: a restarted process
would reissue them, and stale packets would reach a live connection instead of drawing a reset.

**Bug.** One overloaded mesh (200 processes on 2 cores) never completed. Reading the code, I found that a peer stayed
unreachable forever if its spare connection was promoted while the flag was set. Now any acknowledgement on the
primary connection clears the flag. I did not confirm that this was the cause; the four later overloaded meshes completed.

**Bug.** The black-box check ran another QUIC implementation under a validator's key. Its reset tokens differ, so after a
change in either direction `follow` and the authority pinged a dead connection until the 300 s limit, and lacked a quorum.
The mesh is not affected, because a restarted validator dials every other one. Nobody dials a client, so a connection
outside the mesh is now closed when its streams fail, after 10 s, and the next probe dials. That costs a client one handshake
per validator and outage. A second dial beside the silent connection would act sooner, but needs a third connection per peer.

## Decision 4: limit what outsiders buffer, not their windows
QUIC cannot retract credit, and a small first window would cost a builder a round trip per upload. Outsiders get the full
window. The endpoint estimates what each has buffered, and closes the largest when the total passes the limit.
