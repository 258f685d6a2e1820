# Fault injection

The testbed has to break validators in 17 ways, cap their links, and record what they sign, on one host with
1,023 processes. Whatever it spends is taken from the nodes under test. Figures are from development builds on a
shared 32-core host with a load average of 70 to 110. Only the chosen designs were built; the alternatives
below were rejected by reasoning, not by measurement.

## Links: in user space, around each socket

`tc netem` needs privileges and a class per endpoint. A proxy process would double the system calls per datagram.
So each socket has a wrapper, with three choices that keep it cheap:

- The router queue is only a time, at which the link is next idle. A GSO or GRO batch is admitted as one unit and
  is split only around a lost datagram.
- A batch that is due within 1 ms passes at once, without a copy or a timer.
- Tokio rounds a deadline up to its millisecond tick and then rounds the epoll timeout up again, which predicts
  1 ms too much per direction, 13% of a 15 ms round trip. Timers are set 1 ms early.

Three runs of `examples/link_accuracy.rs`, with 1,452-byte datagrams in batches of 10, offered at 1.2 times the cap:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Payload Mbit/s at a cap of 500, uplink | 490.4 | 490.8 | 490.2 |
| The same, downlink | 490.8 | 490.6 | 490.8 |
| CPU of both ends: uplink cap, downlink cap | 9.1%, 10.5% | 9.4%, 10.1% | 8.2%, 9.6% |
| CPU without the wrapper, 500 Mbit/s offered | 8.0% | 9.5% | 6.6% |
| Round trip set to 15 ms | 15.73 | 15.35 | 15.52 |
| Round trip set to 180 ms | 180.38 | 180.46 | 180.30 |

So a saturated direction costs at most 3% of a CPU. Known errors: the downlink times a datagram from when the
process reads it, so a stalled process loses link time, which is pessimistic. Loopback datagrams are 16,000 bytes,
which is optimistic for CPU time and for losses per byte.

## Power loss: an undo journal

A write-back cache inside the process would lose unsynced data at SIGKILL with no further work. But then every
crash would be a power loss, and one case could never occur: unsynced data survives a crash, the restarted node
trusts it, and a later power loss takes it. The journal therefore lives on disk and spans restarts: an undo log per
inode, and a mirror of hard links that changes only when a directory is synced. Only nodes that will lose power have it.

`on = "signed"` must let the signature leave before the kill, and in those milliseconds a late fsync would
finish and hide a node that signs first and syncs afterwards. So syncs block from the moment that the signature is
queued. A sync that is already running still completes.

## Recording: one write before the message is queued

A buffer would be lost at SIGKILL, and a shared mapping needs `unsafe`. A 17-byte append took at most 0.94 to
1.03 us (`dd`, a million appends, three runs), so 349,000 assurances per slot cost about 0.35 of the host's 192
CPU-seconds. An assurance does not name its package, so the transport shows the interceptor the first 32 bytes of
the stream, and the record keeps 8 of them.

The refiner sees a package hash and the interceptor a report hash, so after a restart the refiner alters every
package refined before, a superset of those signed. In one run of `bad-disks.toml`, restarted validators refused 54
resends with `ConflictingReport` and 177 with `AnchoredBeforeStart`: both defences are exercised.

## What was wrong at first

- Guarantees were recorded once per report hash. The test with one-signature guarantees showed that an invalid
  guarantee went unrecorded after a valid one had left. They are now recorded once per encoding (ce3d95a).
- `wrong_report` flipped the same bit everywhere, so two such guarantors of one core would have formed a false
  guarantee, which is collusion and outside the promises. Found by reading; fixed in 161e675.
- `slow_refine` multiplied wall time. With shared CPUs, 10 times 30 ms gave receipts after 0.7 to 1.6 s, against
  0.2 to 0.5 s without the fault. It now multiplies the thread's CPU time.
- The start-up allowance counted handshakes only. 225 validators used 27 CPU-seconds, 1.1 ms per connection, yet
  were ready after 6.35 s with 23 ms to spare. It now adds 20 ms per process.
