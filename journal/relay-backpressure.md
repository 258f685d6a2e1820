# The collapse at 1,023 validators on one host

## Problem
In `full-count.toml --slots 9`, 6912f48 had 8 to 10% of the light packages inside their slot, and e1ce96c 100%. Packages were guaranteed, and
validators stored more shards than were offered, but most packages never got a quorum. Idle CPUs hide it: 510 validators passed on 16 CPUs.
On 8, e1ce96c was slow and this release collapsed.

## Cause
a43b682 gave each peer one turn at shard batches. A relay still sent a batch every 150 ms, and its batches no longer shared a commit. Once a
commit took longer than that, they queued at the member until each exceeded `RELAY_BATCH_TIMEOUT`. The member stored the shards, and the relay had
dropped the request for their assurances. Guarantors then repeated rows through second relays, which have nothing to batch with.

This was inferred from counts per slot, not bisected: 25 to 29 batches per validator against 13 to 19 flushes, and repeated rows while the
mean queueing delay was only 1.5 ms. The counters are in "Experiment: select the relay interval, and count streams by slot".

## Runs
One run each on 32 cores without AVX-512. Other work landed between the rows, and several ran on different hosts, so no row gives one change's own gain.

| Change | Light: receipts; inside the slot | CPU-s per slot | MB |
|---|---|---|---|
| e1ce96c | 100%; 100% | 103 | 50 |
| A fixed number of threads, and one takeover rule | 17%; 14% | 171 | 79 |
| No pings or polling per waiting row, and one timer for the retry budget | 65%; 56% | 160 | 77 |
| A signer's relays get `relay_retry_delay` longer | 48%; 38% | 166 | 78 |
| At most two batches in flight per member, beside a start-up overload by seal requests | 100%; 57% | 171 | 81 |
| The same without that overload | 100%; 100% | 116 | 70 |
| 20 batches per slot instead of 40 | 100%; 100% | 99.5 | 70 |
| The same, as the first run of a fresh machine | 100%; 100% | 120, and 100 from slot 3 | 73 |

At 198 validators, 10 MB of the added memory were pages of the larger binary, which all processes share.

## The interval
| Batches per slot | Light: median | p99 less refine, from slot 3 |
|---|---|---|
| 40 | 157 | 618 |
| 20 | 254, 262 | 451, 370 |

A batch per slot costs 0.8 CPU-seconds. The target of 90 would need about 8, and a median near 550 ms, also on validators that have a CPU to
spare. That was rejected, so the target is **missed**. Of the 99.5, curve arithmetic takes about 30, the kernel 22, and refine 8.

## Wrong guesses
- The threads. Their number explained the panics, and fixing it left the collapse as it was.
- Relays that starve for CPU time under pings and timers. Removing those delayed the collapse by a few slots in one run.
- Repeated rows. They were the effect: a longer timeout for them changed nothing that one run can show. It is kept, because such a row wakes 31 members.

## Outages
`outage.toml` **fails** on one 32-core host with these changes (one run, on a fresh machine whose CPUs waited 234 s for their host). Every invariant
held. With 340 validators down, 79% of the light packages were inside their slot, and none were in slots 34 to 43, although receipts continued at
about 230 per slot. It used 150 CPU-seconds per slot. There is no run of 6912f48 on one host to compare with; its passes were on 64 cores. Untested
suspects: with a bare quorum, the audit verifies all of it on all three guarantors, and restarted validators now read seals.
