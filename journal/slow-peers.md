# Slow peers and stale congestion state

## Problem
In `rotation.toml`, five of 24 validators are throttled to 10 Mbit/s, and the send rates of the other 19 fell to between 5 and
25 Mbit/s. Loss on three connections counted as loss at the node's own uplink. Once the healthy peers had their shards, only the
throttled ones were left, and their full queues looked exactly like that. The shared window then shrank until it was the limit,
which made every later round count as evidence too. In a trace in virtual time it reached 1 Mbit/s.

**Wrong guess:** that the transport recovers after one slot. That was measured with one sender. The collapse needs queues that
other senders keep full.

## Two rules
One sender pushes 1.5 MB to each of eight peers, and 12 MB to a ninth 900 ms later. The table has its rate in Mbit/s and that
transfer's milliseconds in the first slot, in virtual time.

| Throttled peers | 2 | 3 | 5 | 8 |
|---|---|---|---|---|
| Before | 171, 320 | 500, 214 | 277, 231 | 56, 923 |
| Ignore slow paths (below 30% of the link) | | | 163, 253 | 44, 1,160 |
| Ignore an overtaken acknowledgement's loss | 528, 210 | 154, 330 | 500, 223 | 48, 919 |
| Ignore an overtaken connection's loss until the burst ends | 528, 210 | 582, 214 | 500, 223 | 500, 224 |

- **Overtaken connections.** A shared queue keeps the order of packets. If other connections' packets pass a lossy one's by more than
  30 ms, its queue is elsewhere. This covers the first contact, before the path has learned its rate.
- **Slow paths.** A connection that its own window limits to under a fifth of the link rate says nothing about the uplink. This covers
  the time in which no healthy peer receives. With 24 simulated validators and the traffic of `rotation.toml`, the lowest rate of a healthy
  one in six slots was 207 Mbit/s with the first rule alone, and 426 with both.

Each rule has a test in `slow_peers.rs` that fails without it.

**Cost.** `examples/slots --slots 6`, seed 1: median milliseconds and lost bytes. The new side also has parity.

| | `shared-bottleneck` | `slow-links` | `jitter` | `tunnel` | `tunnel-shallow` | `tunnel-deep` | `tunnel-wan` |
|---|---|---|---|---|---|---|---|
| Before | 2,163, 0.9% | 2,096, 2.2% | 706, 0.2% | 2,046, 0.3% | 2,133, 5.5% | 2,068, 0% | 1,288, 0% |
| After | 2,172, 1.0% | 1,964, 2.5% | 709, 0.2% | 2,046, 0.3% | 2,155, 5.9% | 2,140, 0% | 1,283, 0% |

With processes on a 32-core VM and `--mtu 1452`, one run each: `slow-links --slots 10` had a p99 of 4,054 ms and lost 2.4% before, and 2,960 ms and 4.2%
with these rules and parity. Loss at a congested receiver no longer slows the whole sender, which probably explains the higher loss. With the later removals of
`executor-profile.md`, `jitter` lost 0.25% and `shared-bottleneck` 0.87%, both with every package inside its slot.

## An untested rate
The pacer raises its rate by as much as the feedback delay of the current path allows. A 4 MB transfer to a near peer ends before
that step is tested, and left the rate at 723 Mbit/s on a link of 500. The next 12 MB to a peer 85 or 130 ms away then lost 8% at the
node's own uplink, and took 352 and 443 ms instead of 289 and 334. Each batch is now paced at no more than the proven rate plus the step
that its own path allows. Reverting the step at the end of a burst was not built: on a fast link, each burst tests the previous one's step.

## State that outlived its path
- **`min_rtt`** now rises if all samples of two minutes exceed it by 15 ms. **A plain windowed minimum over 30 to 60 s failed:** a shard always
  meets its sender's own short queue, so each period adopted that queue and the pacer added another. `341 x 77 KB` of `examples/wan.rs`
  then lost 0.15% instead of 0.01%.
- **A peer's new IP address** resets the connection's congestion state.
- **Persistent congestion** restarts from four packets. **quinn's flag did not work:** in a traced outage of 3 s it stayed false. The first
  acknowledgement afterwards covers packets from before the outage, which probably inflates the round-trip time from which its threshold derives. The
  engine now uses its own detection of an unreachable peer, followed by lost data. A peer that was only paused loses nothing and keeps its window. A transfer that
  resumes on a link of a tenth of the rate loses 0.4 MB instead of 2.0.

## Not fixed: several senders at one distance
Senders at the same distance fill their receiver's queue before any feedback. In virtual time, three of them take 906 ms for 4 MB each at 180 ms,
where one takes 384 for 12 MB. Their paths then remember a low rate: the next lone 12 MB takes up to 550 ms, and up to 1,370 after 14 senders. A sender
cannot tell this from a slow receiver. Requesters must therefore pace what they ask for, as `recovery` does.

**Larger first steps from a remembered rate failed.** With a step of 20% instead of 5%, a lone transfer after eight senders took 937 ms instead of 1,140,
but a path that really is slow lost 2% in each burst, and 13% with a step of 50%.
