# Reads on slow links and in crowds

## The problem

In e1ce96c, a 12 MB read failed as unavailable at 2 Mbit/s and took 92 s at 5 Mbit/s. The client hedged by elapsed time
at an assumed 500 Mbit/s, so it asked every source for everything. A validator gave a reply 15 s whatever its length,
held all of it in memory, and refused readers once 128 MiB were in use. The client took five refusals for absent data.

## Options

| Option | Verdict |
|---|---|
| Measure the rate, and restart the fetch with longer timeouts | A dead peer would then cost twice the transfer time. Not built. |
| Keep the guarantors first, and probe shards beside them | A slow guarantor looks like a slow link, and each probe duplicates bytes. The Python client does this, since its decoding is slow. |
| Read shards first, and hedge by the bytes that arrive | Chosen. R peers that are slow together are the link. |

## Each change

Simulated, in virtual time, as multiples of the transfer time (`simulation::slow_reads`).

| Change | 20 Mbit/s | 5 Mbit/s | 2 Mbit/s | Bundle and exports at 1 Mbit/s |
|---|---|---|---|---|
| Hedging by progress, replies in parts | 1.85 | not run | not run | fails |
| The new congestion controller | 1.07 | 2.13 | not run | 2.37 |
| Slow start for a client's shards; exports after the bundle | 1.07 | 1.05 | 1.05 | 1.57 |
| No rival while the download itself fills the link; 30 s per part | 1.07 | 1.05 | 1.05 | 1.05 |

**A wrong guess:** that a timeout per part follows progress. Replies still timed out after exactly 15 s while bytes
arrived. Apparently QUIC took a first window of megabytes, lost most of it, and accepted no further part while it
retransmitted. Slow start ended the timeouts.

## Real processes

Six validators on a shared host, without LTO, one run of `cargo run --release -p coreguard-testbed --example reads`.

- All of 300 readers at 20 Mbit/s succeeded, in 9.1 s at the median and 11.5 s at most, with 8 CPUs for everything. Beside
  them, an unlimited read took 4.6 s and a 12 MB submission 0.7 s.
- A single read took 1.03 times its transfer time at 20 Mbit/s, but **1.75 at 5 Mbit/s (1.51 in a second run) and 1.63 at
  2 Mbit/s, which misses the target of 1.3.** Loopback's datagrams of 16,000 bytes explain part of that. With `mtu = 1452`
  on the validators, the three reads took 1.06, 1.05 and **1.53** times their transfer time. The last is not explained.
  The emulated queue holds 500 ms at that rate, against 50 ms in the simulation, and may outlast a rate sample.

### The miss, explained

The simulation reproduces it once the queue holds 128 KiB, as the emulated link's does. A stall at the start marked every
transfer as overdue, the mark was never cleared, and only a timely transfer could displace another. So six ran to the end
where three suffice. Multiples of the transfer time at 20, 5 and 2 Mbit/s:

| Change | Simulated | Real processes on a shared host |
|---|---|---|
| Before | 1.05, 1.54, 1.43 | 1.07, 1.50, 1.80 |
| Any transfer that is ahead can displace another, which clears the marks | 1.05, 1.08, 1.08 | 1.04, 1.10, 1.40 |
| Each cancellation doubles the sample interval, up to 2 s | 1.05, 1.07, 1.07 | 1.04, 1.01, and 1.02 to 1.07 in three reads |

## The cost

Medians of seven reads in milliseconds, over three runs each on 4 CPUs of the same host, without a rate limit.

| Read | Before | After |
|---|---|---|
| `fetch`, 1 KB | 19 to 28 | 27 to 31 |
| `fetch`, 12 MB | 82 to 94 | 139 to 149 |
| `fetch --from-shards`, 12 MB | 163 to 209 | 129 to 143 |
| JSON-RPC, 1 KB | 5 to 7 | 6 to 9 |
| JSON-RPC, 12 MB | 92 to 136 | 127 to 150 |

The two builds also differ in transport and coding. On loopback, reading a cached package from shards costs about 55 ms.

## What remains

- Asking the holders of the first R shards first would save the decoding.
- At 1,023 validators, a lookup by package hash needs a handshake with each, about 5 KB apiece, and its timeout is fixed.
  Reads below 5.6 MB there still start with the guarantors. Neither was measured on a slow link.
- A bundle shard has one checksum, so a validator holds all of it for a slow reader.
