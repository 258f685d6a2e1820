# Leads of the testers after the work on speed and repair

Two independent testers had about half an hour each, with a debug build of faf2d890 on saturated CPUs.

## Imports, pushes and reads

The host's load average was 110 to 1,250, so no timing is evidence. Claims stop while replies are late, and no metric
counts them, so it is unconfirmed that claims were active in these runs.

1. **The sample poll and the call of CE 205 were not run.** They need over 80 validators. Run about 99 with half of
   them on e94e9b63, and with a second report.
2. **One chain stalled, in one of two runs of a scenario with imports by hash** (1% loss; 7 of 24 wiped, then mute, then crashed).
   From about slot 33 to the end, two packages per slot were given up: 78 in all, against 5 in the second run and 26 with
   af91460f. The invariants held. It may be a backlog on saturated CPUs. The logs were not kept. Repeat it with `--keep`
   on idle CPUs.
3. **`compare_with_senders` in small networks** (from reading). With claims, a guarantor's own set can have two targets.
   If one of them is slow or refuses, `expected + 3 * isqrt(expected)` covers all of a signed claimer's shards, up to
   about 18. They then wait for half a slot. A run with full disks showed no regression against e94e9b63, under load.
4. **A guarantor claims validators that it knows to be unreachable** (from reading). `measure_delays` uses
   `list_min_round_trips`, and never reads `is_unreachable`. In a partial partition each package may need a takeover.
5. **`find_newest` after a refill** (from reading). It takes the 32 last appended rows, which are then the oldest anchors,
   so a repeated root may resolve to guarantees that are about to expire.
6. **Tickets were only read.** Two of their system tests were stopped by my timeout, without a result.
7. Untried: 0.3.0 in a group with claims (my load exceeded its `packages_per_slot`), relays, long shards, and a closed
   slot whose true report is over its group's quota.

## Repair and the ledger

- **The control of `slow_link_stalls_refill` failed in its one run:** 16.1 Mbit/s with `repair_mbit = 40`, for a limit of 16.7 and 30 in the original report. The triggered case had 38.7. The CPUs also ran CI and another network, so repeat it on an idle host. If it holds, look at the `Pool::Background` jobs that never change pool (`select_possible`, `look_up`).
- **A handover on 10 Mbit/s stored only 30 to 70% of the link's bytes** within 55 to 85 s, partial shards not counted. Measure one to its end.
- Read only: `defer` counts a poll that nobody answered as the first poll, so `has_unpolled_backlog` ends after it.
- Read only: `take_slots` drops a deferred slot from the queue, and nothing queues it again when `deferred_slots` shrinks. It waits for the end of the pass, which can take days.
- Read only: with over 256 guarantees that nobody supplies, each step defers their slots again, with those slots' other shards.
- Read only: each new `Pass` visits every slot of the shared gaps first, so one late push retries all of them.
- Read only: `/ready` is now 503 while the count fails, so a damaged index page (K49) may keep a restarted validator unready for the whole rebuild.
- **Not run:** exactly R holders, mixed networks above six validators or on faf2d890, liars, and 3cc00d00, which faf2d890 lacks.

### What held, on a slightly earlier build

Six validators, each restarted as this code or e94e9b63 at random, under two wipes, three pauses and a kill of four. All 1,875 receipts were listed as certified and claimed by all six, and 360 sampled shards were served. A refill on 10 Mbit/s with a bare quorum kept the ledger running.
