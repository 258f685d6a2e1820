# Restarted validators do not finish their first sync under load

The project's own runs of `repair-full-count` and `long-outage` on 32 machines showed it. Twenty slots after 340 validators had returned, 57 had signed anything. No invariant noticed.

**Cause.** `compare_listings` doubled its listers at every interval, without a limit. Each copied the same absent guarantees, because the lock between them timed out after a second of *local* waiting. All of them waited in the one queue of `pace_background`, so each further lister slowed the others. The comparison of open slots had the same doubling, and no lock at all.

**Fix.**

- The first comparison does not yield to load. Being ready permits no seal or denial, so nothing final depends on it.
- Both comparisons share `custody/listings.rs`. One lister copies a batch at a time, and gives up its turn only if its *peer* is slow. What it has supplied is not requested again, even if ingest refuses it.
- `Fanout::limit_width` ends the doubling: at 24 listers of recent slots, 96 of open slots, and 16 sources of one batch. Faulty listers can stay open, so each limit is well above the number that precedes enough correct ones.

**Other uses.** The three users of `widen_every` in `crates/recovery` have no local queue and few candidates: the senders of one page, the guarantees of one key, and the epochs of one handover. The other callers of `pace_background` take their turns from loops that do not widen.

**Tests.** `sync/restarts.rs` in the simulation. Without the fix, the comparison of open slots requested 1,500 guarantees for 300 packages. The random simulation now ends with a restart of up to a third on stalled machines, and the testbed checks every restart for the two slots.

`busy_validator_signs_and_assures_within_two_slots_and_copies_each_guarantee_once` at first passed without the fix. Its stall period was 67 ms: six periods are 402 ms, so the load monitor's samples, 400 ms apart, were only 2 ms late. With a stall of 64 ms in 71, it fails if the first comparison yields to load. The random simulation now also asks each restarted validator for an assurance. Its first five seeds do not notice a first comparison that yields.

**Cost.** A busy validator verifies the guarantees of up to two slots at once when it starts. A sync in which most peers are silent is slower, since at most 24 listers time out together.

`pushes-repeated-in-vain.md`, `restart-polls-are-slow.md` and `short-connections-redialed-slowly.md` continue this.

## Runs at 1,023 validators
`scenarios/outage.toml` ran three times in turn with e94e9b63, on an otherwise idle host of 32 CPUs, with a timeout of 420 s that proved too short. One host at full count.

| Code | Completed | Result |
|---|---|---|
| e94e9b63 | 2 of 3 | Both passed, and sent 75 and 81 GB. |
| 8d0d79b8 | 1 of 3 | It passed, also the check of restarted validators, and sent 38 GB. |

The two interrupted runs of the new code still gave up 204 and 274 packages in slots 39 to 44, and that of e94e9b63 none. So the traffic has halved in one run, but **reliable recovery is not shown, and a regression is not excluded.**
