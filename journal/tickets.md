# Tickets: two million forwards without a burst

All figures are from one host (32 hardware threads, AMD EPYC) that other jobs shared, at load
averages of 28 to 369, in the `dev` profile. Counts are dependable; times are noisy.

## The problem

2,046 tickets go to 1,023 validators each. Every forward costs its recipient a ring proof, an fsync
and a signature, beside packages that need the same CPUs and disk. JAMNP-S only says "evenly spaced",
and gives the sender no way to learn whether its proxy did anything.

## Paced against at once

99 validators, 198 tickets, 2 s slots, 60 slots per epoch, so the window is slots 5 to 25; 23 packages
per slot; no faults. That is `scenarios/tickets-small.toml` with `epoch_slots = 60`, `submit_slot = 3`
and `slots = 26`. The losing design is commit 6faf0b7, "Try forwarding tickets at once", applied here
on top of "Refuse the retry of a ticket that is still queued". The runs alternated. 19,404 forwards are needed.

| | Forwards sent in slots 5, 6, 7, ... | Tickets received in the same slots |
|---|---|---|
| Paced 1 | 1,136 to 1,148 in each of 17 slots | 1,095 to 1,180 |
| Paced 2 | 1,137 to 1,148 | 1,114 to 1,183 |
| Paced 3 | 1,136 to 1,150 | 1,089 to 1,208 |
| At once 1 | 19,404, 0, 1,747, 17,443, 3,185, 138, ... | 4,430, 5,581, 5,748, 3,708, 135, 0 |
| At once 2 | 19,404, 0, 11,636, 7,102, 58, 541, ... | 5,646, 7,117, 6,281, 558, 0, 0 |
| At once 3 | 19,404, 0, 196, 0, 198, 588, then 4,111 to 13,666 in each of 9 slots | 1,405, 2,417, 2,190, 2,249, 2,701, 3,022, ... |

| Package latency minus refine, p50 / p99 in ms | Slots 1-4 (92 packages) | Slots 5-6 (46) | Slots 5-24 (460) | Most forwards by one validator in a slot |
|---|---|---|---|---|
| Paced 1 | 34 / 118 | 69 / 122 | 38 / 112 | 36 |
| Paced 2 | 30 / 62 | 45 / 90 | 47 / 128 | 36 |
| Paced 3 | 39 / 79 | 43 / 101 | 43 / 149 | 36 |
| At once 1 | 27 / 61 | 64 / 370 | 39 / 242 | 588 |
| At once 2 | 24 / 44 | 45 / 258 | 30 / 176 | 588 |
| At once 3 | 62 / 138 | 129 / 950 | 130 / 1,074 | 1,862 |

Forwarding at once multiplied p99 in its first two slots by 6 to 7, although proofs run at low
priority. It also sent more than twice the forwards: recipients fell behind the request timeout, so
proxies retried and senders took them for stalled. Paced, no forward was repeated, and p99 in those
slots was 1.0 to 1.5 times that before. Over the whole window it was 0.9 to 2.1 times that before,
which says nothing about a 10% bound: the host's other load varied by more, and the baseline is a
maximum of 92 samples. That bound needs `scenarios/tickets.toml` on an idle host.

## The schedule

The first pass ends at 85% of the window. That makes the peak 1 / 0.85 = 1.18 times the mean, and leaves
time to serve a third of the validators if they return at 90%. Retries skip validators that the
transport reports as unreachable, so dead validators cost no forwards at all.

| Retries during the first pass | Peak over mean in `tickets-small.toml`, after its faults (limit 1.5) |
|---|---|
| 1 per 5 scheduled forwards; an idle proxy checks 200 times per window | 1.54 |
| 1 per 10; an idle turn takes as long as a retry | 1.42 |

The peak is the slot in which the partition heals. In the first variant every ticket had a retry
ready in that slot. Both changes went in together, and were run once each.

That rehearsal hid a failure, because each of its slots averages five of the full scenario's. Running
the state machines of all 2,046 tickets on a virtual clock, with the faults of `scenarios/tickets.toml`,
gave 1.51 in the slot of the healing. A returning proxy caught up with 1% of the window at once, and
then duplicated its successor until the sender's next attempt to stop it. With both limited to 1 s,
and the successor told at once what its predecessor had delivered, the virtual run peaks at 1.36 and
`tickets-small.toml` at 1.38.

Package p99 in `tickets-small.toml` was 1.1, 1.9 and 1.9 times as high during forwarding as before it
(class `light`, three runs of different commits, on a saturated host).

## Mixed faults

A run of 48 validators over two lotteries combined wipes, rollbacks, pauses, a full disk, power
losses, clock skew, delay, a partition, replacements and redrawn crashes. Its first run found that the
testbed submitted tickets before a node had the next epoch's schedule record. Of three runs after that
fix, two passed invariant 4. The other, at a load average of 369, had 10 violations. The three that the
report showed were of one validator whose partition had ended 4.3 s before the half-lottery point, and
validators were still pooling tickets in the last slot. The likely cause is that its low-priority
verification got no CPU time; that was not confirmed.

## Three feedback loops that the first version had

1. **Retries were verified again** while the first copy was still queued. The first at-once runs
   suggested it: they used 236 to 266 CPU-seconds against 204 to 213 when paced. A recipient now refuses
   a ticket that is already queued. In the runs above, two of three at-once runs then used no more CPU
   than the paced ones (241 and 242 against 240 to 244), and the third used 280.
2. **A timeout was taken for a refusal.** A sender whose requests were obeyed but answered late went
   through all eight proxies and left each forwarding. On the virtual clock, that gave 107 forwards per
   hundredth of the window instead of 12. The sender now stops every proxy that it has asked.
3. **Each replacement starts a faster first pass**, since less time remains for as many validators.
   This one was found on paper. Slow progress therefore replaces at most two proxies, and a first
   pass runs at most 2.5 times as fast as normal.

A fourth mistake was in the other direction. Spreading the last retries over "the remaining time, but
at least 1% of the window" makes the backlog decay exponentially, so 4 of 341 censored validators
were never served. The rate now aims at the deadline itself.

## Verification

| One ticket, 1,023 keys; shortest of 500, in three alternating runs | ms |
|---|---|
| `ark-vrf` 0.2.2 with subgroup checks | 5.68, 6.00, 6.08 |
| The same equation with its KZG openings on `blst`, as one multi-scalar multiplication | 3.05, 3.85, 3.10 |

`w3f-ring-proof` is generic over its commitment scheme, so this replaces no protocol logic, and the
conformance vectors check it. The two changes were not timed separately.

Rejected:

- **`jam-std-common`'s verifier** skips subgroup checks. A test forges a ticket with a second ID that
  it accepts. Its ring size is also fixed once per process, which a network of another size cannot use.
- **`ark-vrf`'s batch verifier** draws each proof's coefficient from that proof alone, instead of from
  the whole batch. A sound batch would save little here: about four tickets arrive per commit.
  [Ticket batches](ticket-batches.md) later changed the schedule so that batches form.
- **Leaving out two of the four Bandersnatch subgroup checks**, which the proof's equations imply.
  It was written and removed before it was committed: the argument needs care on a curve whose addition
  formulas are incomplete.

## Smaller decisions

- **One fsync per 2 s.** One per ticket would be 2,000 per second on a host of 1,023 validators that
  manages about 15,000. The price is that an acknowledgement takes up to 2 s, which nothing waits for.
- **Acknowledgements are not stored.** A restarted proxy retries what it cannot account for, and the
  sender's next poll removes those that it already has.
- **The sender polls**, with the set that it still lacks. Submission to a fallback, collection, pruning
  and stopping are then one idempotent request. That request needs an ownership proof, or any
  recipient could stop a proxy by claiming to lack nobody.
- **`Delivered` needs two proxies to have served the missing validators, but only one to have finished.**
  Requiring both would let one late crash of the second proxy fail a ticket that was delivered.
- **Proving is spread over slots 10 to 30** by validator index. A 1,023-process devnet needs over
  1,000 CPU-seconds for it, and forms its mesh in the slots before.

## `Delivered` said too much

The first release told a sender `Delivered` once two proxies had tried the missing validators. It did
not ask why they were missing. With a full disk, or with forwards that never completed, a connected
validator was listed as if it were dead, and it never got the ticket. The documents had excused the
second case with a condition on the link.

| Evidence that a missing validator is down | Verdict |
|---|---|
| Its forwards time out | Wrong: a validator without CPU time looks the same. |
| The transport's `is_unreachable` flag at the decision | Wrong both ways. A slow peer has the flag between its answers, and a dead one lacks it on an idle connection. |
| It refused no forward, acknowledged no packet of a proxy or the sender in the last tenth, and the sender's own probe timed out | Chosen |

Counting packets of the whole window would fail every ticket of an epoch in which one validator
crashes. A proxy's claim that a validator answered is not verified: a lie can only turn `Delivered`
into `Failed`, which a faulty proxy is allowed to cause. The price is that one full disk fails all
tickets of an epoch, although every other pool has them.

Catching up only after a failed commit would have missed the slow and the partitioned. Every validator
now sends its ticket IDs to three peers after the half-lottery point, which is 196 KB per epoch at full count.

The first fix for a sender that returns late kept old pools for one epoch after a *start*. That missed
a paused process, so the period now counts from the outcome.
