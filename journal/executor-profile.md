# The executor's CPU time in 1,452-byte datagrams

## Problem
In a sample of `target-internet`, the executor took 292 ms per validator and slot, and the aim was half. **That was missed.**
Unless stated otherwise, figures are from single runs of that sample (three groups, `--mtu 1452`, no tickets, five to eight slots) on a 32-core VM.
Equal runs there differ by up to 15%, visible as equal changes in the time of AES.

## Removals
| Switched off | Executor, ms | Context switches | Decision |
|---|---|---|---|
| Nothing | 300 | 1,443 | |
| The wake-up limit | 369 | 2,493 | Kept. Refine and coding also took 80 ms more, and the p99 was 1,440 instead of 1,335. |
| The second cipher | Not used at this size | | Removed. By the table in `network-cpu.md`, it saved 5 ms per slot at 8,900 bytes and 7 at 16,000, on CPUs with AVX-512. |

Rules of congestion control, each switched off by itself in `examples/slots --slots 6 --mtu 4000`, in virtual time with seed 1.
Cells have the median and the worst milliseconds, and lost bytes. `tunnel-wan` changed by at most 4% in any row.

| Switched off | `shared-bottleneck` | `slow-links` | `tunnel` | `wan` | Decision |
|---|---|---|---|---|---|
| Nothing | 2,107, 2,384, 1.1% | 1,965, 2,255, 3.4% | 1,936, 2,054, 0.2% | 780, 1,003, 0% | |
| Loss on fewer than three connections counts at a long queue | 2,098, 2,334, 1.3% | 1,915, 2,212, 2.4% | 1,985, 2,181, 0.3% | The same | Removed |
| Larger steps after heavy loss | 2,105, 2,343, 0.9% | 1,940, 2,205, 3.3% | 1,936, 2,053, 0.2% | The same | Removed |
| Shards yield earlier after shared loss | 2,148, 2,506, 1.0% | 1,955, 2,161, 3.5% | The same | The same | Removed |
| Reverting growth to `safe_rate` | 2,116, 2,406, 1.6% | 1,925, 2,843, 2.9% | 1,920, 2,221, 0.8% | The same | Kept |
| Yielding of shards | 2,057, 2,380, 1.1% | 2,007, 2,461, 5.9% | The same | 760, 939, 0.5% | Kept |
| `MIN_TRANSIT_FRACTION` | 2,161, 2,393, 1.0% | 1,984, 2,217, 3.2% | 1,930, 2,147, 0.2% | The same | Kept |

The last rule gains nothing here. It stays because between real processes in `slow-links`, the shared window fell to 82 Mbit/s on links
of 200, and those validators still delivered about 135. Without `MAX_FOREIGN_QUEUE`, a test of a path that becomes longer fails.

## Changes
- Feedback, liveness and buffer accounts are updated once per run of one connection's datagrams, and not for each. Two hash lookups and two
  locks per packet are gone.
- One sender's consecutive datagrams share an allocation, also without receive offload.
- `quinn-proto` and the network crate are each compiled as one unit.

Their separate gains are below the noise of the sample. The first two together, with parity's sums as a new cost, took 12 MB transfers
(`mesh --processes 3 --slots 0 --bundles 40 --mtu 1452`, alternately on a shared host) from 2.44, 2.22 and 2.18 CPU-seconds per GB to 2.03, 2.04 and 2.16.
Without segmentation offload, it went from 4.55, 4.62 and 4.71 to 4.42, 4.49 and 4.12.

With all three, the sample's executor took 268 ms in one run, against 292 and 294 in two runs before. **That gain is not confirmed:** two alternating
pairs on a shared host, at load averages of 70 to 150, gave 306 and 267 before, and 253 and 302 after.

## What gained nothing measurable
- **mimalloc** for all blocks, preloaded: 307 ms against 300.
- **Transparent huge pages** for the heap: 294 against 300.

## Profile and roofline
Milliseconds per validator and slot, from `perf` in a run of 268. It attributed 239 of them.

| Kernel | quinn | This crate | AES | `malloc` | Copies | Tokio | Containers | The node | Parity | Rest |
|---|---|---|---|---|---|---|---|---|---|---|
| 67 | 37 | 24 | 23 | 20 | 14 | 13 | 11 | 11 | 6 | 12 |

The 38 MB that a validator sends and receives would take 79 ms as one bulk transfer. By the first table, a wake-up costs about 65 µs, so those that
remain take up to 90 ms. The rest goes to about 3,700 visits of connections whose state has left the cache, to the node's own tasks, and to the emulated link,
which copies each datagram up to three times. Only `memmove` has more than 5%. Halving the total needs fewer exchanges per slot, not cheaper ones.

## Not built
- **Letting the assurance be the only acknowledgement.** A shard causes four small datagrams: its acknowledgement, the guarantee, the assurance and that
  one's acknowledgement. The first is all that congestion control learns from, and the assurance follows it by hundreds of milliseconds.
- **Receiving into the final buffer.** quinn decrypts in a buffer that it then owns, and packet headers lie between the parts of a message.
- **`sendmmsg`.** Datagrams of different connections are rarely ready together, and entering the kernel is under 1% of the profile.
- **Draining the pacer's own queue.** In virtual time, a small message waits 7 to 20 ms behind a scatter, of which 6 are the pacer's burst.
