# Overload outlasts a long outage (partly fixed)

An independent tester of 5c6e8ca found it (D7), with `scenarios/long-outage.toml`. After a third of 1,023 validators on one host return together, almost no package is inside its slot.

## Causes and fixes

Temporary counters of streams, CPU time and datagrams by slot showed them, at 342 and 1,023 validators.

| Cause | Evidence | Fix | Test |
|---|---|---|---|
| A guarantor shed load only by its own timers and commits, but relays saturate first. | Leads admitted 13,862 of 16,224 light packages in a run in which receipts fell to 3 per slot. | The time in which half of its relays answer counts as queueing delay. It does not affect `/ready`. | `slow_relays_limit_a_core_to_one_package_in_progress` |
| Without a quorum, every package repeated the shards of the same dead validators. | At 342 validators, 10,500 rows per slot instead of 2,100 | A row is not repeated while all of its remaining members are unreachable. | `shards_of_dead_validators_are_not_relayed_again_until_they_return` |
| A late listing doubled the number of peers that were asked, whatever the load. | 28,700 listings per slot after the return, instead of 2,800 | Further peers are paced as other background work is. | `loaded_validator_asks_few_more_peers_when_listings_fail` |

`bugs/common-start-saturates-host.md` has three more causes that this search found.

## Runs

Each row is one run on one host with 32 cores. The hypervisor took up to 30% of the CPU time in the first, up to 13% in the second, and almost none after the return in the third. The second was also short of page cache, and other jobs may have overlapped it. So the differences are not the fixes' alone.

| Code | Light packages inside the slot: 14 to 24; 44 to 50 | Receipts per slot, 47 to 50, of 340 offered |
|---|---|---|
| 95cd0dd | 0.4%; 0% | 4 |
| With the first two fixes, the paced floor polls and the counters | 100%; 0% | 335 |
| 7d3ee95 | 100%; 100% | 370 |

## What remains

The scenario still fails by one package: 27 of the 28 heavy ones of slots 44 to 50 were inside their slot. Every other bound held. One run of c07432c on an idle host had the same outcome.

On another machine with 32 cores, one run each of 7ffcbd2 and 41d7599 failed by far more: no light or medium package of slots 44 to 50 was inside its slot. 7ffcbd2, which ran second, also missed the bounds of slots 14 to 24, and gave 10,393 receipts against 11,470. The cause of the difference between the machines is not known.

- In the second run, the return saturated the host for six slots, with two million datagrams per slot against 0.2 million. They are far more than its 230,000 dials and its streams need. The guess is that pings and probes for lost packets rely on round trips that were measured without load.
- In the third, up to 2,200 threads then waited for the shared disk, and the CPUs had no idle time until the run ended.

**Cost.** If half of a guarantor's relays take over 3 s, it admits one package at a time for up to two slots, and repairs more slowly.

## The return, slot by slot

These are three runs on one idle host with 32 cores, or 192 CPU-seconds per slot, at full count. Guarantors already refused packages without a quorum, and repair was still that of 0.3.0. The scenario was shortened: the faults start in slots 0.5, 2.5 and 7, and all 341 validators return in slot 10. All three missed the bounds of slots 17 to 19. `coreguard-testbed slots` gives the figures; a late validator's sample covers more than its slot.

| Slot | CPU-seconds | Datagrams, millions | Dials, thousands | Flushes, thousands | Most frequent streams, thousands |
|---|---|---|---|---|---|
| 0, healthy | 78 to 94 | 0.2 | 0 | 17 | CE 213: 11 to 12 |
| 5, with 340 down | 76 to 82 | 0.6 | 0 | 13 | CE 213: 9 |
| 10 | 253 to 275 | 3.7 to 4.2 | 65 to 145 | 6 to 7 | CE 212: 30 to 32; CE 207: 18 to 28 |
| 12 | 137 to 146 | 1.1 to 1.4 | 3 to 6 | Under 2 | No kind above 7 |
| 13 and 14, each | 122 to 146 | 0.6 to 1.1 | 23 to 37 | Under 3 | No kind above 5 |
| 17 to 19, each | 116 to 141 | 0.4 to 0.5 | 0 to 9 | 3 to 10 | CE 205: 4 to 36; CE 212: 6 to 15 |

The saturation has two phases.

1. **The transport, for five slots.** In slots 10 and 12 the executor has 88 to 91% of the validators' CPU time, and in slot 12 it has almost no streams to serve. The 190 restarted validators need 176,000 handshakes, and about 220,000 were started. The second wave follows the first by the 15 s of `HANDSHAKE_TIMEOUT`. Seals (CE 214) and repair's shard requests stay below 3,000 streams per slot or outside the six most frequent kinds, so deleting them will not end this phase.
2. **The disk, afterwards.** The CPUs wait for I/O for 20 to 55% of the time, against 3% before, with about half as many flushes. The median package of slot 19 takes 8 to 11 s. The cause is not known: neither the bytes read nor the page cache were recorded.

These leads come from the code, and none is measured.

| Lead | Why it may sustain the overload | What to try |
|---|---|---|
| A stateless reset makes each of 833 peers dial the restarted validator. | Dials are paced by the dialer's own late timers, but the starved process is the one that is dialed. One healed partition also raises every prober's credit at once. | Leave the dial to the restarted validator, which dials the whole mesh anyway. |
| A connection with an open stream is pinged every second. | Streams last longer under load, so each costs more datagrams. | Lengthen the interval with the stream's age. |
| A signer that is 200 ms late makes an importer ask 342 assurers (CE 207). | It is outside the retry budget, and at the return the queueing delay has not yet risen. | Charge it to the budget. |

A run of 342 validators on a busy host made 21,300 dials for 19,500 connections, and had no such second wave. It is too small to judge the first lead. A run of `cadence-relays` that got only 3 CPUs gave no receipt in 70 slots, although leads kept admitting packages and scattering their shards.
