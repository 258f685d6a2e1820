# Tickets when CPU time is short

All figures are from a shared host (AMD EPYC, load averages of 70 to 420 on 32 CPUs), in release builds
without LTO. Counts are dependable. The same computation took up to 1.5 times as long from one minute
to the next.

## The problem

At the full target a validator spent 269 ms of each slot on 60 proofs. In `tickets-starved.toml` on two
CPUs, 4658bd1 sent 32,525 forwards where 19,404 suffice, peaked at 2.93 times the mean, and pooled
5,378 of 19,602 tickets. A slow recipient looked like a lost forward to its proxy, and like a stalled
proxy to the sender.

## Is the library's batch verifier sound?

- `ark-vrf` 0.2.2's Pedersen batch derives its weights from the whole batch. That is sound for points
  of prime order.
- `w3f-ring-proof` 0.0.6's `push_prepared` seeds each proof's weight from that proof alone. A forger can
  compute each weighted error separately, and then search for a set whose sum is zero. That is a
  generalized birthday problem, which gets easier as the batch grows. No such forgery was attempted.

Ours gives each of a ticket's four equations a fresh random weight of 128 bits. With all weights set
to 1, `opposite_errors_of_two_proofs_do_not_cancel` fails: all eight crafted proofs are accepted.

## The cost of a proof

| ms per ticket, shortest time; each row includes those above | Batch of 1 | 12 | 60 |
|---|---|---|---|
| One at a time | 2.78 | | |
| One batch, with Legendre symbols for the Bandersnatch subgroup | 2.69 | 1.18 | 0.91 |
| Jacobi symbols by binary GCD | 2.68 | 1.15 | 0.89 |
| The G1 subgroup by 64 random subset sums | 2.78 | 1.17 | 0.70 |

Three alternating runs at 1,023 keys gave, for one at a time and for a batch of 60, shortest times of
2.98 and 0.97, 2.98 and 0.71, and 2.93 and 0.71 ms. Their medians were 3.57 and 1.07, 3.38 and 1.01, and
4.21 and 1.06. A slot has 60 tickets in `target.toml`. With 600 slots per epoch it has 12, and the gain is 2.4 times.

One invalid proof makes a batch of 60 take 113 ms instead of 43, because it is bisected. Its peer's later
tickets are verified singly under the rate limit, so a peer gets at most 32 invalid proofs into the
batches of a lottery.

Building the ring on `blst` takes 142 to 159 ms instead of 326 to 405.

## Retries and wake-ups

`tickets-starved.toml` on two CPUs. Every variant sent at most 19,404 forwards, with a peak of 1.18.

| Each row includes those above | Runs | Datagrams per validator and slot | Pooled | Queries |
|---|---|---|---|---|
| Batches; retries ask by ID; pending forwards count as progress | 2 | 209, 229 (332 before) | 13,555, 15,754 | 4,117, 7,808 |
| Forwards without timeouts or pings; the last two rows of the table above | 1 | 118 | all, some late | 806 |
| All background threads under `SCHED_IDLE`, set from outside | 1 | 107 | all, delivered | 657 |
| Instead, `Pool::Idle`, and a repeat at niceness 10 after one slot | 3 | 114 to 116 | 17,626 to all, late | 1,239 to 1,512 |
| One send time per slot instead of one per recipient | 3 | 115 to 120 | 16,857 to 19,132 | 1,115 to 1,401 |
| The repeat after four slots; batches below 5 at niceness 10 | 3 | 113 to 114 | all; 46 to 198 tickets failed | 1,387 to 1,923 |
| The last batches of the window at niceness 10 | 3 | 107 | all, delivered | 496 to 762 |

The last three runs pass the scenario. The host was also less loaded during them (load average 161
against 383), so that row's own gain is unknown. The row before it passed once on three CPUs.

- **An open stream was not free.** Both ends pinged it every second at normal priority, so a backlog
  took the CPU time that it needed to drain.
- **Niceness does not protect packages from 99 threads.** At `--slot-ms 1000`, 84% of packages were in
  their slot with niceness, and 100% under `SCHED_IDLE`, in one run each.
- **`SCHED_IDLE` for the whole background pool was rejected.** Its jobs write to the store, and one busy
  thread leaves it 0.3% of a CPU. One starved validator would also fail every ticket, hence the repeat.
- **The repeat after one slot was a mistake** ("Verify tickets under SCHED_IDLE"): more than half of the
  verification time went to repeats. It now takes four slots of punctual timers.
- **One send time per slot gained less than guessed**: 31 instead of 33 ms of executor time per validator
  and slot, which is within the noise. It stays because it is simpler. The design with a time per
  recipient is in "Batch forwarded tickets, and never resend a queued one".

At `--slot-ms 1000`, packages alone took 1.8 of this host's 2 CPUs, and a run without tickets had 96% in
their slot. Six runs of the fourth and fifth rows had 5% to 99%; in three of them, no ticket was ever forwarded.
On three CPUs, two runs of the sixth row had 89% and 94%, so the target of 99% is missed, and there
tickets are the likely cause: senders replaced proxies, which sent 8,000 to 9,000 queries at normal priority.
Not tried: keeping a proxy whose transport answers, and pausing forwards while timers are late.
The last row had 84% and 89% on two CPUs, with under 100 forwards.

`tickets-small.toml` passed with the fourth and fifth rows (p99 of 84 to 150 ms in slots 11 to 22). Its one
run with the last row failed there, at 676 and 701 ms against 550, with the same number of forwards.

## Packages at 1 s slots
`taskset -c 0,1` and `tickets-starved.toml --slot-ms 1000`, on 8-core machines and without LTO. Packages alone take 18 of the 20 ms that each validator has per slot,
so one CPU-second of anything else delays them by half a slot. Every ticket fails in every row, and its sender is told.

| Each row includes those above | Packages inside the slot, by run |
|---|---|
| Before | 95.0%, 89% |
| A sender probes its missing recipients only once it has a quorum. All of them used to send 19,000 requests at once. | 98.7% of all slots |
| With the other changes of that hour, after which more tickets were forwarded | 88.8%, 94.4%, 90.6% |
| **Single proofs and the last batches wait for an idle CPU while the node is overloaded** | 100%, 100%, 100%, 97.5% |
| Retries are also paced by the queueing delay meanwhile. Not kept. | 100%, 97.5%, 100%, 96.9% |

In the last two rows, each run had another machine, and a single proof was not repeated once timers were punctual. The committed version does repeat it.
On the machine of the 97.5% and of the rows above, it had 100%, 65% and 93.8%, **so 99% is not reached reliably**. Whether the repeat or the machine causes that was not established.
With 3 s slots it passes. Packages must become cheaper before this has a margin.

## A lower threshold, and the coding tables
Later runs on one 8-core machine, without LTO. The first two rows are three simultaneous pairs, and the third ran alone on another machine.

| Each row includes those above | Packages inside the slot |
|---|---|
| The lock on the penalties is no longer held during a check | 94.4%, 99.4%, 65.6% |
| Proofs wait for an idle CPU from a queueing delay of 4 ms on, instead of 25 | 98.1%, 100%, 92.5% |
| The coding tables are built at start-up | 100%, 100%, 100% |

The remaining late packages had been due around rotations. A validator's first package built the tables, which raised all refine threads' time from 80 ms to between 240 and 560 ms in slots 0, 10 and 20. It is now below 100 ms in those slots too.

Every ticket still fails, and its sender is told. Packages leave about 4 CPU-seconds in the window, and 19,602 proofs take 14 even in batches of 60.
