# Recovering from overload

## Problem
`scenarios/outage.toml` stops certificates for seven slots and then restarts 340 of 1,023 validators.
Every invariant held in every run, but after the restart the network made no more receipts at all.
Normal load takes a little over half of the machines' CPU time. The restart adds 290,000 handshakes and a
five-slot backlog, replies become late, late replies look like failures, and the retries keep the
machines saturated after the cause has gone.

## Runs
One run each, so small differences mean nothing. Receipt rates are from the progress lines of one
runner.

| Commit | Change | Machines | Light packages in slot with 340 down | After the restart |
|---|---|---|---|---|
| `b8cab6b` | Relays, with direct retries; repair capped in bytes only | 8 x 8 cores | 97.7% | No receipts from slot 31 on |
| `f6c674c` | Retries stay on relays and back off; takeover is timed by the own third only; a lost relay's successors are probed at once; repair is capped in requests | 1 x 32 cores | 100% | No receipts from slot 33 on |
| `0f5ced1` | Load shedding | 8 x 8 cores | 100% | Receipts resume in slot 37 at 70-130% of the offered rate, but none is inside its slot by slot 43 |

The second change fixed the slots with 340 down: a dead relay had cost a 6 s timeout. It did not stop
the collapse, although it removed the two amplifiers that arithmetic had pointed to (a million direct
retries, and 64,000 repair requests per second). Many small amplifiers remained: each timeout, each
false "unreachable", and the builders' resubmission to the next group.

## Choice
Detect the cause instead of tuning each timeout. A node measures how late its timers fire. Above a
mean of 30 ms it admits one package at a time, postpones retries and takeovers, makes relay rounds
and timeouts four times longer, and defers anti-entropy and repair.

Rejected without a run: refusing packages while an older one lacks a quorum. It needs no clock, but
it would delay the first slot after every short outage of a network that is not overloaded at all.

## Why the recovery was still too slow
Temporary counters of streams by kind and slot, with the slowest packages' timelines, showed two causes that a
flat profile had hidden.

- **Catching up asked many peers for every guarantee.** The search that suits one urgent import asks 3 peers at
  once, 6 more after 60 ms and 12 more after 200. The backfill used it with 1,024 keys per request. A third to a half
  of those requests were cancelled, after their server had done the work.
- **The builders were the queue.** Guarantors had their quorum after a second, and the builder reported the
  receipt ten seconds later. Its verification waited for a thread, it took that for the guarantor's silence, asked
  the other two, and then had three certificates to verify. All 340 builders share the runner's eight threads, which
  also got a thousandth of the machine each.

These runs are on one 32-core host, one run each, and all but the last had the counters. "Short" is the scenario with its first ten slots removed. The
hypervisor took up to 10% of the CPU time in the runs marked *, and none in the first full one.

| Commit | Change | Run | Light packages in slot, from 8 slots after the restart |
|---|---|---|---|
| `350e78a` | | Short | 0% |
| `350e78a` | mimalloc with its defaults | Short | 25% |
| `6516859` | Guarantees are copied from the one peer that listed them; the builder verifies guarantees inline; unpinned validators run at niceness 9; faster signatures | Short | 100%, backlog gone after 7 slots |
| `a8a5126` | | Full | 100%, after 8 slots |
| `975af2e` | Only the signing window delays signing; repair waits 10 s beyond an overload | Full* | 74%: the builders' queue again |
| `1bcb818` | One certificate at a time, and no new attempt meanwhile; mimalloc retains every block | Full* | 0%: 91 MB per validator, and the disk stalled |
| `2d914d9` | Only blocks of 1 MiB or more are retained | Full* | 100%, after 8 to 9 slots |
| `cf6e8fc` | An overloaded lead prefers recent packages | Full* | 0%: the disk stalled six slots before the restart |
| `6a680f6` | A stalled commit counts as overload | Full* | 66%: the disk stalled from slot 33, but receipts continued at about 300 per slot. On 8 machines: 100%. |

The changes in the third row went in together, and runs differ by more than most later changes could gain, so this
table does not give each its own gain. Their own counts do, from the same runs; preferring recent
packages has no such count, and its gain is unmeasured.

| Change | Before | After |
|---|---|---|
| Copying from the lister: lookup requests after the restart | 49,000 and 58,000 in ten slots, of up to 1,024 keys | 8,400 in six slots, of up to 256 |
| Niceness and inline verification: packages prepared late | 2,168 and 2,957 | 65 |
| Deferring repair: shard requests in the eight slots after the restart | 48,000 | 9,000 |
| The signing window: lookup requests until all nodes sign | 7,700 | 3,800 |

## The stalled disk
In two runs, 1,000 to 2,600 threads waited for the disk while its throughput fell from 100 MB/s or more to 15.
Timers stayed punctual, so few nodes shed load, and timeouts and retries kept every CPU busy until the run ended.
I first blamed memory, which the second run ruled out. My guess, not confirmed, is a convoy: a thread that the
block layer wakes must wait for a CPU before it submits, so saturated CPUs starve the disk queue. A commit that
has lasted a second now counts as lag. In the one stall since, that kept 66% inside the slot where the other two had none. It did
not end the stall.

## What is left
On one host the margin is under one slot, and a slow disk removes it. Repair still makes one request, and often
one commit, per shard; batching those is the next thing to try. The restart costs 290,000 handshakes at 0.95 ms, which is a slot and a half of the whole
host. A third of that is curve arithmetic in `ring`. With AWS-LC (`08da4fd`), a 300-process mesh took 54.2 to 55.6
CPU-seconds against 43.5 to 43.9, and 77 KB exchanges cost the same (26.2 to 26.4 against 26.1 to 26.6), in three
alternating runs. Dialing the last third of the mesh only when the overload has ended was not tried.

## A budget and a delay in place of the flag
The flag had three faults. Background work ignored it after its deferral had run out, and ran at full speed below its
threshold. Without a quorum no node was overloaded, so retries were unlimited: 113,000 pushes per slot against 11,000.
Retries now draw on one budget, and the other limits follow the queueing delay (`docs/architecture.md`).

Each row is one run of `outage.toml` on 8 machines of 8 cores, without LTO and with stream counters. The machines
were new for rows 1, 2, 3 and 4, and other work landed between the rows, so no row gives one change's own gain.
"Recovered" is the first slot that ends with a mean queueing delay below 5 ms. The restart is in slot 26.

| Commit | Receipts | Recovered | `heavy`, `medium`, `light` in slots 34-43 |
|---|---|---|---|
| 4658bd1 | 7,999 | Never | 0, 0, 0% |
| "Record monitoring events in batches, and ping only when idle", after "Keep backfill and retries from sustaining an overload" | 12,159 | 35 | 100, 100, 99.9%: passes |
| "Pace backfill by its cost, and slow the heartbeat of large networks" | 11,788 | 35 | 94, 100, 100% |
| "Charge retries by the queueing delay, and do not pace the pass before signing" | 11,825 | 36 | 94, 98, 99.3% |
| "Admit a backlog only while there is spare CPU time", with connections that reuse a known MTU | 12,418 | 31 | 100, 100, 100%: passes |

| Count | 4658bd1 | Last row |
|---|---|---|
| Pushes to relays in slot 24, without a quorum | 113,500 | 32,400 |
| Poll queries in the busiest slot | 228,000 | 54,000 |
| Surveys in the busiest slot | 191,000 | Under 2,500 from slot 32 on |
| Overloaded validators in slots 34 to 43 | 953 to 996 | 0 to 6 |

In those last slots, backfill and repair double the validators' CPU time, and the mean queueing delay stays below 2 ms.

- I expected one admission limit to do for all packages. The backlog then held the delay at that limit, because a
  builder tries three guarantors and one is always below it. The old flag's hysteresis had hidden this.
- Pacing by cost also paced the pass before signing, which kept validators `Syncing`.
- Rows 3 and 4 had MTU discovery on every new connection. Parsing the probes' padding took 46 of 270 CPU-seconds per
  slot while the mesh formed, and delayed it by a slot.
- Left: under overload the transport sends 1.0 million datagrams per slot, against 0.2 when healthy. Repair still copies
  one shard per request, 48 per slot, so these validators need about 100 slots to be whole.
