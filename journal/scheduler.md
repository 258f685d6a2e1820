# One scheduler

## Problem
The release was fast while it had slack, and collapsed without it. In `overload.toml`, rollups that asked for twice their guarantors' CPU time got 5% of their
packages certified where half would fit, had not recovered ten slots later, and made the quiet rollups miss 23% of their slots (one run of `6912f48`, a 32-core VM).
A turn ended after half a slot while its refine ran on, so refines piled up on one CPU. Nothing was cancelled, and admission did not see the queue.
Each lead counted the rate by itself and exempted one package per slot, so a builder got 6.7 packages per slot where the manual said 2.

Two facts shape every option. A package does not state its CPU time: builders leave the gas limit at its maximum. And CPU time is of use only if two of three
guarantors spend it on the same package.

## Order
Only the last three rows were built. The others were rejected by arithmetic on `overload.toml`, whose packages take 1.04 and 2.6 slots.

| Order within one builder | Result |
|---|---|
| Newest first, always preempting | Each package is preempted after one slot, so none finishes |
| Oldest first | The guarantors agree best. But a new group has no estimate, admits four packages of 2.6 slots at once, and is late for ten slots; and retried backlog precedes new packages. |
| Every new package first gets a quantum | Wastes a quarter of the CPU in overload: 37% certified, below the required 40% |
| Newest first; a package that starts as the newest runs to its end; started backlog precedes other backlog | Passed on the VM. On a busy shared host, a light package was refused behind a started backlog package until its builder gave up. Landed only as part of "Order all refine and coding by one queue with pause and cancel". |
| The same, with backlog ordered by anchor alone | Simpler, and independent of arrival. On the busy host, where refines took up to twice their CPU time, one package ran for over four slots, and 3 of 44 later ones were late. Recovery took as long as the longest package. Commit "Order a builder's backlog by anchor alone". |
| The same, and after each 1.5 slots the newest package may try for a quarter of a slot | Chosen. An endless package leaves its builder's next ones inside their slots (a simulation test). A failed try costs a seventh of the CPU at most, and nothing for packages under 1.5 slots. |

Between builders, the one with less recent CPU time goes first, compared in quarters of a slot. Exact processor sharing would make both of two ordinary packages late.
The count falls by half a slot in each slot. Resetting it would let a flood hold the CPU for two quanta across a slot boundary, and halving it would interleave
two packages of the target.

Memory is taken from the same budget as arriving bundles, by the first package in the order. Splitting the budget was rejected: with dead validators a scatter holds its
105 MB for two slots, so half of the default fits too few packages for `backlog.toml`.

## Admission
Only the lead judges the load. If co-guarantors did too, they would hold different packages. The estimate is the builder's last package, or the longest unfinished one.
It is wrong after every change of workload, so a package with nothing ahead is always admitted, and a retry time is at most a slot: the first version told a builder of
short packages to wait 14 s.

Each builder has a backlog of admitted packages, and a core drains two per slot, split between the builders that have one. In a unit test of 100 slots, a builder that
offers 20 per slot gets 203 alone, and 103 beside one that gets all of its 100.

The first version let a share pass a full backlog only if it was the slot's first at the receiver. Three leads each saw another package first, counted it, and refused the other two:
a flood got 9 receipts in 10 slots, under its share. [admission.md](admission.md) had predicted this. Shares now have one limit, above any lead's.

A quota is an entry in the core's list of authorizers, because a new field would have changed every record's encoding and signature.
Each rotation's guarantors start counting at zero, so a package larger than one slot's quota is refused for good; otherwise one per rotation would pass any quota.

## Threads
Pools grew on demand, to 3 threads per CPU for refine and 45 for coding, so 1,023 validators exhausted a host's 32,768 process IDs. A validator now starts at most 26.
One package is coded on 5 CPUs instead of 16, and a computation takes only idle helpers, so that a short one never waits for a long one. The cost on a machine with more
than five CPUs was not measured.

## The builder
Statuses slowed to an eighth of the job's age, so after 6 s every job looked silent. A refine that had a CPU looked like one in a queue. Each further attempt uploaded at once, although it was usually
refused or joined a job that had the bundle. A status now says whether the refine has a CPU. That is trusted for a slot from one guarantor, and without limit from two, since one may lie.
Every attempt but the first waits one round trip for its admission before it uploads.

## Measured
Every figure is one run, on a quiet 32-core VM unless it says otherwise. The figures of `6912f48` are not from alternating runs.

| `overload.toml --mtu 1452` | `heavy` certified at twice the CPU time | `heavy` in slot afterwards | `quiet` in slot; p99 |
|---|---|---|---|
| `6912f48` | 5% | 16% and 11% | 77% |
| Started backlog first | 55% | 100% | 100%; 109 ms |
| Chosen | 51% | 100% | 100%; 114 ms |
| Chosen, on a shared host with a load average of 55 to 160 | **37.5%, which fails** | 100% | 100%; 973 ms |

`backlog.toml --slots 14` passed with a p99 of 1,266 ms. `dead-groups.toml` and `tickets-starved.toml` passed on the shared host, with every package inside its slot.

### Load sweep
`target-double.toml --sample-groups 3 --mtu 8900 --slot-ms N`: one host, nine real validators with one CPU each, and no tickets except at 3,000 ms.
[slow-groups.md](slow-groups.md#receipts-against-offered-load) has a later sweep, its plot, and the cause of the collapse.

| Slot, ms | Offered, times the target | Receipts | Receipts, times the target | Inside the slot | p99 beyond refine, ms |
|---|---|---|---|---|---|
| 6,000 | 1 | 21 of 21 | 1.0 | All | 806 |
| 3,000 | 2 | 30 of 30 | 2.0 | All | 746 |
| 2,000 | 3 | 54 of 54 | 3.0 | All | 895 |
| 1,500 | 4 | 71 of 72 | 3.9 | 1 | |
| 1,200 | 5 | 24 of 24 in slots 3 to 11 | 5.0 | | |
| 1,000 | 6 | 46 of 90 | 3.1 | None | |
| 800 | 7.5 | 22 of 105 | 1.6 | None | |

A package takes 1.7 s, so from 4 times on it cannot be inside its slot. The runs at 1,500 and 1,200 ms crossed a rotation, where stand-ins refuse packages: that cost the one receipt, and the
sample ended the second as "not run". The last two runs have no rotation.

**Past its peak the curve does not stay within 10% of it.** At 7.5 times, receipts almost stop after 21 slots. The cause is not established. Stand-ins shed nothing, so each real validator still gets all
offered shards, about 400 Mbit/s of its 500, and bundles took up to 10 s to arrive. Leads of `data` signed 57 packages, of which 21 were guaranteed. I suspected that guarantors of unequal speed drift apart and choose different
packages, but a simulation test of that passes. The queue orders CPU time and memory, and not the link.

With 3 s slots and 2.5 packages per slot for six slots, five times the target, the rate limit held receipts at about 4.2 times. Two slots after the load fell came a rotation, and its three packages missed
their slot; all 12 later ones were inside. The new groups had admitted four old packages at once, whose transfers delayed the newest by 0.3 to 2 s. A lead now admits a builder's old packages one transfer at a time.
With that, two of the three still missed, with receipts after 3.3 and 3.4 s instead of 3.6 and 3.7.

### Tickets at 1 s slots: not solved
`taskset -c 0,1` and `tickets-starved.toml --slot-ms 1000` had 92% of the packages inside their slot, where 99% was the aim. The slowest are due in slots 22 to 24, just before the window ends.
I blamed the batches that leave `Pool::Idle` then, and tried three changes without committing them.

| Batches at niceness 10 | Inside the slot |
|---|---|
| Short ones, and all near the window's end (as now) | 92% |
| Short ones only | 90% |
| As now, but only while the queueing delay is under 4 ms | 90% |
| None | 80% |

So the guess was wrong. The executors take 11 of the 20 ms that each validator has per slot, and the retries, queries and probes of the last slots run there, at the priority of packages.
Pacing them by the queueing delay is the next thing to try. It can cost tickets at the full target, so it needs a run at that size.

### The simulation
Simulated jobs do not slow each other, so the old scheduler, which started a refine beside an unfinished one, first *passed* the tests of throughput and recovery.
They now also bound the receipts by the CPU time that exists, and fail on it. The tests of an earlier core's program (a delay to 3.7 s), of a flood (6 of 10 receipts for the other builder) and of a second job failed on it as written.
