# Overload outlasts a long outage (partly fixed)

An independent tester of 5c6e8ca found it (D7), with `scenarios/long-outage.toml`. After a third of 1,023 validators on one host return together, almost no package is inside its slot.

## Causes and fixes

Temporary counters of streams, CPU time and datagrams by slot showed them, at 342 and 1,023 validators.

| Cause | Evidence | Fix | Test |
|---|---|---|---|
| A guarantor shed load only by its own timers and commits, but relays saturate first. | Leads admitted 13,862 of 16,224 light packages in a run in which receipts fell to 3 per slot. | The time in which half of its relays answer counts as queueing delay. It does not affect `/ready`. | `slow_relays_limit_a_core_to_one_package_in_progress` |
| Without a quorum, every package repeated the shards of the same dead validators. | At 342 validators, 10,500 rows per slot instead of 2,100 | A row is not repeated while all of its remaining members are unreachable. | `shards_of_dead_validators_are_not_relayed_again_until_they_return` |
| A late listing doubled the number of peers that were asked, whatever the load. | 28,700 listings per slot after the return, instead of 2,800 | Further peers are paced as other background work is. | `loaded_validator_asks_few_more_peers_when_listings_fail` |

`bug-common-start-saturates-host.md` has three more causes that this search found.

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
