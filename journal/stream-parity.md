# Parity on long streams

## Problem
A 12 MB transfer has 8,400 packets, so at 0.01% loss 57% of transfers lose one. Its retransmission arrives a round trip
later. That delays the end of the transfer if the loss was in its last round trip, and on a path of 180 ms nearly all of it
is. A guarantor that forwards the bundle stalls for the whole round trip, and cannot catch up on a link of the same rate.

Windows were not the cause: connections have no slow start, the stream window is 16 MiB, and a transfer without loss takes
its time on the link plus the trip. No faster detection helps either, since the round trip itself is the cost.

## Options
- **Ask another peer for the range** (not built). That is also a round trip, and the builder is the only source of a package.
- **Parity over datagrams, below QUIC** (not built). It hides the loss from congestion control, and changes what a peer of
  another implementation receives.
- **Parity over blocks of a stream** (not built). The receiver must keep each block that it has already passed on, and a
  block whose parity shares the lost packet is unprotected.
- **One running sum per stream** (chosen). Both ends XOR the stream in rows of 1,452 bytes, so each holds one row. A later
  sum covers the loss of an earlier one, and the receiver works only when it has a gap. Sums travel in DATAGRAM frames, which a
  peer gets only if it announces support for them.

The last sum also states the stream's length. Without that, the reader had all bytes and still waited for the retransmission,
because quinn reports the end only then.

## Measurements
`examples/wan.rs --slots 20` in virtual time, seed 1. Median and worst milliseconds until the reply.

| Transfer | Loss | Without parity | With it |
|---|---|---|---|
| 12 MB, 85 ms | 0.01% | 287, 361 | 289, 289 |
| 12 MB, 180 ms | 0.01% | 423, 551 | 384, 384 |
| 2 x 12 MB, 85 and 180 ms | 0.01% | 629, 754 | 587, 587 |
| 8 x 3 MB, three regions | 0.01% | 583, 757 | 585, 585 |
| 12 MB, 85 ms | 0.2% | 363, 431 | 295, 374 |
| 12 MB, 180 ms | 0.2% | 555, 563 | 480, 565 |
| 8 x 3 MB, three regions | 0.2% | 759, 764 | 636, 763 |

## When a stream becomes unordered
At first a stream became unordered as soon as a parity frame arrived. quinn-proto 0.11.19 then keeps duplicates of bytes that
were already read, returns them again and adds them to `bytes_read`, which it compares with the stream's length to find the end.
One spurious retransmission ahead of a slow reader made a debug build panic inside quinn. From the code, a release build
would miss the end of the stream, or report it early if a gap had the duplicate's length. An ordered read that blocks has
discarded all such duplicates, so a stream now becomes unordered only directly after one.

## Costs and limits
- A sum follows every second batch, which is 1.2% of the bytes and 2 ms per bundle. Paths under 20 ms or with jumbo frames get none.
- Two losses between two sums, or two adjacent packets, still cost a round trip. At 0.2% that happens about once per bundle.
- **Streams under 96 KiB get no parity.** A shard of the full network would grow by 2%, on the uplink that bounds the time
  to the quorum. One push in 200 loses a packet, and the quorum waits for only two thirds of them. From the code, a push
  that loses its last packet is late by 2.5 round trips and 25 ms, and a lone packet by two round trips and 350 ms.
