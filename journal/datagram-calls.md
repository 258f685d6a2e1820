# Small shards as calls

## Problem
At 680 packages per second, a validator sends and receives 680 pushes per second, two on each connection that it uses. There is nothing to batch per connection without a wait.
Each push cost a stream at both ends, a task, several timeouts and four transmissions: the shard, its acknowledgement, the assurance and that one's acknowledgement.
On 256 machines, the executor took 0.6 ms per package and the profile was flat. The limit is about 0.03 ms: two `sendmsg`, two receptions and AES for 3 KB.

## Options
| Option | Verdict |
|---|---|
| Let the reply carry the batch's acknowledgement | Not built. It saves one transmission of four, and keeps the streams, tasks and timers. |
| `sendmmsg` | Not built. Entering the kernel is 0.2% of the executor, and `udp_sendmsg` itself 9.5%. |
| **Calls: the request's datagrams and one reply, never acknowledged** | Chosen. `batch-streams.md` rejected this for shards of 77 KB, whose scatter fills the uplink for 420 ms. A third of small shards takes 10 to 35 ms. |

A quorum has a surplus, so it rarely needs a lost push. A call that is overdue, after 1.25 times its connection's reply time and 60 ms, is repeated on a stream, which also notices a dead peer.
Calls are paced and scheduled like streams, but give no feedback. So streams replace them for 10 s once a scatter has lost an eighth, and while the measured rate is below half of the configured one.
The ALPN negotiates calls, and their messages are those of CE 204, so the interceptors of all fault tests still apply. One task serves all calls of a wake-up in one commit request.

Two changes came with it. The plan, which visits every validator, is polled at most every 10 ms. With two CPUs, the executor has one thread, which limits its wake-ups (`network-cpu.md`).

## Results
`cadence-sample --sample-groups 1 --mtu 1452`, per validator and slot of 4,080 packages, without LTO. **These are single runs on a host at a load average of 70 to 340**, where CPU times vary by a third. The counts are steady.

| | Executor, ms | Context switches | Datagrams | p50, ms |
|---|---|---|---|---|
| ac1a6597, where relays batch most incoming shards | 989 | 27,300 | 27,300 | 613 |
| Direct pushes on streams, two threads, with a commit for nearly each shard | 2,000 | 33,700 | 34,300 | 553 |
| The same with three threads on three CPUs | 1,466 | 38,900 | 34,500 | 532 |
| Calls, commits every 10 ms, three threads on three CPUs | 753 | 31,100 | 26,300 | 517 |
| The same with one thread on two CPUs | 553, 700, 718 | 5,100 to 6,200 | 26,200 | 533, 547 |

So one thread removes four fifths of the context switches, and may cost 15 ms. The gain of calls was not separated from that of the commit interval, nor from the plan's.
On 256 machines, with all other changes up to 1d960b26, the executor fell from 0.6 to 0.24 ms per package. Those machines were also quieter.

## What is left
**The aim of 0.04 ms was missed:** the whole executor takes 0.14 to 0.18 ms per package in the sample. Its call graph, in percent:

| `sendmsg` | Signing assurances | Emulated link, with `recvmmsg` | Opening and assembling datagrams | Decoding pushes | The guarantor's job | Sleeping and `epoll` | Sealing | QUIC reception | Rest |
|---|---|---|---|---|---|---|---|---|---|
| 11 | 10 | 7 | 8 | 6 | 9 | 7 | 4 | 4 | 34 |

Across those, `malloc` has 11%. Untried: decoding a guarantee without allocations, an arena for requests, calls for the ledger's messages, and anything for maximum packages, whose shards stay on batch streams.
