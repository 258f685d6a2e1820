# Repair on 32 machines

## Questions for the first 32 machines
One host cannot run `repair-full-count`, which needs about 100 CPUs. The [first sync](bugs/first-sync-never-ends-under-load.md) of restarted validators has changed since e94e9b63, and has never run at this size.

1. Do the 340 validators now sign within two slots of their return?
2. What limits the repair once they do, and which streams saturate the machines?

## Questions for the second 32 machines
Repair now has a minimum share and a cache, refused pushes are not repeated, small shards share commits, and the leader limits its single statements. Does the repair end within 20 slots, and does the ledger keep up through both returns?

## Questions for the third 32 machines
Repair now starts with the gaps that most validators share and merges batches, and busy CPUs no longer cause calls to aggregators. Do `repair-full-count` and `long-outage` pass, and does `repair-busy` keep every invariant?

## Results
Many machines: each column is one run of `repair-full-count --mtu 1452`, without LTO, **on other machines**. Some of the last had no AVX-512. The first column is from the runs before this work. The second run had the first versions of the repair's and the ledger's changes.

| | e94e9b63 | af91460f | Second run | e29aff99 | Required |
|---|---|---|---|---|---|
| Shards restored within 20 slots | 1% | 3% | 93% | 95% | All |
| Fewest holders then | | 683 | 683 | 787 | 1,023 |
| CE 231; CE 216 in slots 23 to 41, thousands | | 372; 95 | 591; 103 | 219; 103 | At most 126; 124 |
| Inside their slot in slots 25 to 41: heavy; light | | 84%; 100% | 71%; 99.7% | 57%; 96.6% | 99.9% |
| Failed checks of restarts, of 1,362 | | 144 | 183 | 184 | None |
| Receipts that were never certified | 181 | 553 | None | None | None |
| Failed reads, of 60; the slowest, s | 6 | 0; 13.0 | 0; 3.6 | 0; 5.9 | 0; 5 |
| The longest block, s | | 84 | 89 | 63 | |
| CE 255 in slots 23 to 41, thousands | | 712 | 1,281 | 155 | |
| CPU time and syncs per shard in slots 0 and 1 | 0.9 ms, 0.8 | 1.0 ms, 0.76 | 0.9 ms, 0.65 | 0.9 ms, 0.6 | 0.5 ms |
| Memory per validator, MB | | 137 | 157 | 174 | |

The counts of streams omit the slots in which a kind was not among the six most frequent. The machines are saturated from the return on, so the repair's CPU time cannot be separated: slots 22 to 41 used 1,260 CPU-seconds more than healthy ones, or 0.6 ms per restored shard with the reconnection.

**The scenario still fails, and punctuality got worse as repair got faster.** The minimum share takes CPU time that af91460f left to new packages, but the last machines were also slower, and no run separates the two. On them, busy CPUs also made guarantors of this one region send 2,040 calls of CE 239 per slot. Whether shards then moved in vain is unknown.

| Scenario, e29aff99 on the same machines | Result |
|---|---|
| `long-outage` | Every invariant holds. Eight to 15 slots after the return, 39% of the heavy, 98% of the medium and all light packages are inside their slot. e94e9b63 had 54% of the heavy and 98.7% of the light ones. 95 of 380 checks of restarts fail, where 64 of 190 validators of e94e9b63 never signed. |
| `repair-busy` | **It collapses, and invariants 2 and 7 fail.** 26% of the shards are restored, 2% of the packages are inside their slot, 8,727 of 22,440 get no receipt, and no block is final for 40 slots. 10 of 60 reads fail, and 4,303 receipts are not certified. e94e9b63 had 0.3%, 17%, 18 reads and 4,949 receipts on other machines, so **a regression of the packages is not excluded.** |

## What stands in the way
| Obstacle | Measurement | Next |
|---|---|---|
| Imports from shards keep an overload going | In `repair-busy`, CE 207 rises from 310,000 per slot to 770,000 while the receipts halve, and 50,000 to 110,000 surveys (CE 225) appear. Each retry of a package probably fetches its imports again on other guarantors. | Admit packages with imports only as fast as earlier ones finish, and bound the surveys as the lookups by hash are. First run e94e9b63 on the same machines. |
| The ledger stalls on saturated machines | Up to 14 rounds for one block, while small packages take 1 s. Repair waits for its events. | Trace one such height. [Timeouts start again at each height](dead-leaders.md#what-stands-in-the-way). |
| Handshakes | 250,000 dials in the three slots after a return, during which the median package takes 5 to 9 s | Pace them by the load once a quorum is connected. |
| A restart's polls | [Two to six slots](bugs/restart-polls-are-slow.md) | Start the poll of floors with the first connections. |

The three clusters used 98 core-hours.
