# The network's CPU cost

## Problem
At the full target, a validator's executor took 440 to 530 ms of CPU per slot, and the virtual machine's tunnel
another 420 that grows with the number of datagrams. The aim was to halve that. **It was missed:** at MTU 8,900 the
executor saves about 11% and 60% of its wake-ups, and the datagram count is unchanged. Only the default MTU gained much.

"Shared host" is a 32-core Zen 5 virtual machine at a load average of 50 to 270, where equal runs differ by 20%. To
cancel that, the three real validators of one sample (`target.toml` without tickets and faults, `--sample-groups 1
--mtu 8900`) ran different variants at once. Their roles still differ by about 10%.

## Profile and roofline
The executor of `4658bd1` in a sample with tickets, on the shared host:

| | `sendmsg` | quinn | `epoll_wait` | Tokio | Engine | `malloc` | Copies | `recvmmsg` | AES loops | Rest |
|---|---|---|---|---|---|---|---|---|---|---|
| Share, % | 18 | 12 | 10 | 8 | 7 | 7 | 5 | 4 | 3 | 26 |

A validator sends and receives about 40 MB per slot, which would take 60 ms at the cost of a bulk transfer. The rest
is spread over hundreds of functions. A shard and its reply touch a connection about eight times, each after hundreds
of other connections, so I attribute it to cache and TLB misses. No hardware counter has confirmed that.

## Datagram size
Discovery ended at 1,452 bytes, and builders have no `mtu` setting, so they uploaded in such datagrams even with
`--mtu 8900`. Toward a private address the limit is now the kernel's route MTU, up to 16,000. Public addresses keep
1,452, since a cloud machine has a jumbo interface but no jumbo path to the Internet. Six validators with one maximum
package per slot, default settings, in a network namespace, one run each:

| Interface MTU | 60,000, before | 60,000 | 9,000 | 1,400 |
|---|---|---|---|---|
| Datagrams per validator and slot | 8,454 | 772 | 1,355 | 8,779 |

quinn's binary search would send 140 KB per connection, so it probes only the middle and the top of a jumbo range.
A path that carries under half of its route's MTU therefore stays at 1,232 bytes.

**Mistake.** Even two probes per path were 25 MB per started validator. After the 340 restarts of `outage.toml`,
parsing their padding took 46 CPU-seconds per slot, and the scenario failed. A connection now starts with the size last
found in its /24 or /64 subnet. Starting 120 validators and running one slot sent 215 MB instead of 427. If that size
is wrong, quinn's black hole detection repairs it: in simulation, at a 20 ms round trip, the first request then takes
1.3 s for 3 KB and 0.3 s for 77 KB. After a black hole, discovery resumes in 1 s instead of 60.

## Wake-ups
A single-threaded executor sleeps before it parks, for up to 4 ms, in proportion to the process's CPU utilization.
A token bucket exempts isolated events, and an idle node never sleeps. Per validator and slot, shared host:

| | Executor CPU, ms | Its context switches |
|---|---|---|
| `4658bd1`: no limit; a fixed 2 ms; a fixed 6 ms (one run) | 471; 428; 384 | 2,162; 1,238; 660 |
| With early shards: no limit, and ring only | 372, 428, 447 | 2,062, 1,804, 1,722 |
| **The limit and aws-lc** | 351, 380, 361 | 728, 759, 746 |
| Segmentation in software: no limit, and ring only | 413, 390, 475 | 1,902, 2,094, 1,543 |
| The same with the limit and aws-lc | 364, 411, 407 | 733, 773, 713 |

**Cost.** Each hop through a busy validator may take 4 ms longer. At first that included the results of thread pools,
and signing took 6.4 ms instead of 0.9 on 128 machines. Those results now end the sleep, for about 25 more switches per slot.

**Wrong guess:** that wake-ups were most of the cost, as they are at full count (`transport.md`). Removing 70% of them saved 18%.

Delayed acknowledgements had a timer every 50 ms, and Tokio's `Sleep::reset` keeps the wake-up of an earlier deadline.
They now leave with any wake-up from 175 ms on, and force one at 275. For `mesh --processes 100 --slots 2 --bytes 12000`
on two CPUs of the shared host, context switches fell from 54,700-55,700 to 47,900-49,700, and CPU-seconds per slot from
2.84, 3.36 and 2.87 to 2.75, 2.91 and 2.77. The newer side also has the new congestion controller.

## Cryptography
Nanoseconds to seal and open one packet with AES-128-GCM, the best of 50 series on the shared host:

| Payload bytes | 40 | 1,425 | 8,873 | 15,973 |
|---|---|---|---|---|
| ring 0.17 | **254** | 636 | 2,755 | 4,827 |
| aws-lc-rs 1.20 | 303 | **556** | **1,623** | **1,853** |
| graviola 0.4 | 286 | 775 | 2,235 | 2,672 |

aws-lc lost on another machine (`quic-library.md`); it has VAES code for AVX-512 only. It therefore takes packets from
4 KiB up on such CPUs. Bulk transfers at MTU 8,900 cost 1.50, 1.48 and 1.54 CPU-seconds per GB, against 1.59, 1.71 and 1.59.

## Several cores
The driver now releases the engine's lock for each system call, and readers copy their data outside it. The commit
"Make system calls and copy stream data outside the engine's lock" also had a second task that wrote large batches.
With both, `mesh --processes 3 --slots 0 --bundles 80 --link-mbit 50000 --threads 4` carried 4.5 to 4.9 Gbit/s each
way instead of 3.5 to 3.8, on a steady host that ran three other such benchmarks. One thread carried about 5 there,
for 60% of the CPU time: waking idle virtual CPUs and moving data between their caches costs what parallelism gains.

`fast-links.toml` with only its `data` rollup and 600 ms slots, on the steady host. The third runs were disturbed.

| Threads | Median receipt, ms | Lead has the bundle, ms | Executor CPU per validator and slot, ms |
|---|---|---|---|
| **Four** | 310, 304, 358 | 22, 22, 25 | 25, 25, 32 |
| Four, with the writing task | 314, 318, 327 | 21, 21, 23 | 26, 27, 30 |
| One | 321, 321, 322 | 22, 22, 22 | 24, 23, 24 |
| One, and one that writes | 323, 324, 325 | 22, 23, 23 | 26, 27, 28 |
| One, and one for the endpoint | 321, 323, 310 | 19, 19, 19 | 27, 25, 24 |
| One, and both | 322, 313, 354 | 20, 19, 19 | 28, 26, 30 |

The link needs 19 ms, so the upload is near line rate in every layout. The commit "Remove the task that writes batches"
took the task out again. Packet cryptography stays on one thread: at 5 Gbit/s each way it needs under a tenth of a core.

## The reorder buffer
With 10 ms of jitter at 500 Mbit/s (`wan --slots 3 --jitter-ms 10`), decryption takes 1.5 to 1.8 times as long as
encryption, against 0.9 to 1.1 without. So about 70% of the packets are decrypted twice, which is 1% of that example's CPU
time. Its total varied too much on the shared host to show the cost of the copies and maps: 5.2 to 9.2 s against 4.1 to 7.0.

## Not built
- **Holding acknowledgements.** A sample sends only about 1.5 per shard. Merging them with the assurance would delay
  them by an fsync, which the congestion controller would take for a queue.
- **Waking a reader only for a whole message.** A part of a shard usually arrives within one wake-up.
- **`sendmmsg`.** Entering and leaving the kernel is under 1% of the profile.
- **Four receive buffers instead of 16, and half the work per poll,** was cheaper in seven of nine bulk runs, by about 10%,
  but showed nothing in the sample.
- **Huge pages and a larger thread cache for glibc's heap** saved about 8% in one run, which is within the noise.
- **Datagrams above 16,000 bytes** would help only virtual networks.
