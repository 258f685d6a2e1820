# Any client made a validator hold 64 times the memory that it was charged

An independent tester of the data path found it with `transport/test_shared_receive_buffers_exceed_limit.py`. A client with a random key sent stream data behind a gap, each packet in one segmented write with 62 datagrams of no connection. 8 MiB of data took 542 MiB.

**Cause.** The QUIC datagrams of one sender and one read shared an allocation of up to 1 MiB. quinn keeps stream data as slices of it, and only the connection's own packets were charged. `ReceiveHalf` also returned such slices to handlers, and charged only their length.

**Fix.** `SharedBuffers` keeps an empty handle of each shared allocation, which shows when the last slice is gone. Beyond 8 MiB in total, each datagram gets its own allocation. That holds for validators' datagrams too. A charged read, which is a request's header, copies its bytes.

| Option | Why it lost |
|---|---|
| One allocation per datagram, always | It undoes a gain of `../executor-profile.md` on every upload. Not measured again. |
| Charge the whole allocation to the connection | The filler can be valid data of another stream, whose reads credit it again. |
| Share only among the datagrams of one connection | The same filler defeats it. |

**Cost.** One handle and two atomic loads per read of the socket. A peer that keeps 8 MiB pinned makes every datagram take its own allocation, until its streams time out. No bulk data is copied once more.

**Tests.** The reproduction runs in CI, and fails on e94e9b63. The simulated socket returns one datagram per read, so no simulation can show it. `buffer_counts_against_the_limit_until_its_last_slice_is_dropped` covers the release.
