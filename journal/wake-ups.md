# Wake-ups and scans at full count

## Problem
`full-count` cost 13.4 CPU-seconds per slot more than 7ca1b54f, and [the gate](ledger-cost.md) allows 12. One profile of e7770fb3 at full count began five seconds before slot 0.
In those seconds, without any package, the validators kept 2.2 CPUs busy, which is 13 of the 65 CPU-seconds per slot on that host. The largest symbols were `epoll_wait`, the scheduler and `list_peer_states`.

Temporary trace points then logged each wake-up of the executor with the tasks that it ran. They are not in the history.
The table is per validator and slot, for 28 of 342 validators that were not relays, with one package per core and slot.

| The wake-up's first work | Count |
|---|---|
| A datagram | 82 |
| A periodic task, such as the load monitor or the check for a new epoch | 66 |
| **Nothing**, after a sleep of at least 1 ms | 56 |
| The dashboard's monitor, for an event from the committing thread | 24 |
| Nothing, without a sleep | 66 |
| A package's timers, finished jobs and the rest | 50 |

Tokio's timer wheel explains the third row. Its lowest level covers 64 ms, so the executor wakes once to move a longer timer there, and again to fire it.
A wake-up that did nothing took 45 µs with the tracing. The profile shows the cost at the first access to each structure, so I attribute it to cold caches and page tables.

## Changes
| Change | Effect by itself |
|---|---|
| About 25 periodic tasks round their deadlines to a *tick* every 384 ms, which is aligned with the wheel (`runtime/src/ticks.rs`). | It replaces the second row and most of the third by 16 wake-ups. |
| The executor emits a commit's events after the job. | It removes the fourth row. |
| Deferred acknowledgements leave at a multiple of 64 ms. | Not counted separately |
| A relayed scatter polls its plan at each reply without a timer, and reads the unreachable peers at ticks. | Its task ran 29 times instead of 38, and took 1.3 ms instead of 2.0. |
| The endpoint keeps totals of its peers' states, and finds a peer by hashing. The count of connected validators is cached until a state changes. | The scans were about 2 ms at full count by the profile. |
| A relayed batch's shards are slices of its message, and the check for a canonical encoding allocates nothing. | About 0.4 ms by the profile |

All together, on one host with 342 validators, `--slots 6`, the classes of `full-count` at a third of their counts, and blocks of 6 s.
**These are single runs beside compilers, and did not alternate.** The counts are steady, but the times are not: the pool `short` also fell by 15%, and it gained only the events' system calls.

| Per validator and slot | Context switches | Executor, ms | RPC thread, ms | Pool `short`, ms | Datagrams | p99 less refine, ms |
|---|---|---|---|---|---|---|
| ee24eced | 398 | 26.5 | 2.6 | 14.8 | 106 | 832 |
| With the changes | 233 | 20.6 | 2.1 | 12.6 | 107 | 828 |

The gate was met without these changes, by [Ed25519 in AVX2 lanes](ledger-cost.md).

**Costs.** A periodic task runs up to 192 ms early or late. The simulation builds its own runtime, so its timers stay exact, and only tests on processes cover the rounding.
The load monitor's sample now includes the tasks that precede it in its tick, which took less than 1 ms together.

## Memory
`heaptrack` followed one of 342 validators for 28 slots of 340 packages. These grew with the packages: the dashboard's history to 2.8 MB, the ledger's entries to 1.5, its recent blocks to 1.0, and the index's table to 0.4.
The threads' heaps grew from 6.5 to 18.4 MB in the mean of all validators, of which I estimate half to be free.

- The history now boxes its values and stores the signers inline, which saves about 1 MB after 32 slots (computed).
- A validator returns free memory every 8 slots instead of 16, at a random phase. Validators that started together had reached their peaks together. The gain was not measured.
- `M_ARENA_MAX` was rejected on paper: a thread at idle priority could hold the arena's lock while the executor waits for it.

## What is left
| Idea | ms per validator and slot, computed | Objection |
|---|---|---|
| Relayed batches as calls, which need no acknowledgement | 0.8 | A batch has 50 KB and its reply 4 KB. Calls carry 12 KB and one datagram. |
| Twelve jobs per slot that only read the index's table could stay on the executor. | 0.7 | Each may also block on the disk. |
| One listing per slot instead of two, while the ledger is current | 1 | One faulty peer could then delay a repair. |
| Padding each relayed commit, which saves its tail copy | 0.2 | 2.5% more disk space |

**Wrong guess:** that datagrams cause most wake-ups. They caused a quarter.
