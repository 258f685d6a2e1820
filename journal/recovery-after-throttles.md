# Recovery after throttles

## Problem
One run suggested that the network no longer recovers after its faults end, while 6912f48 does. The scenario has 12 validators in three regions,
1% loss, 3 s slots, `--mtu 1452` and packages of 2 to 12 MB. Throttles of 5 to 30 Mbit/s, corrupt replies, a pause and a power loss end by slot 23.
In slots 28 to 31, no large package was inside its slot, and leads refused packages as `Overloaded`.

**Wrong guess:** a regression in the congestion state, the bundle memory or the admission estimate. The two versions had run at different times on
a shared host. In the failed run, a refine with 58 ms of CPU time waited 444 ms for a CPU, long after the faults. Such delays make
`check_load` refuse packages, as intended. No code was changed.

## Both versions at the same time
The table has the share of the eight large packages of slots 28 to 31 that were inside their slot, one figure per run. The scenario expects 90%.

| Conditions on a shared 32-core host | 6912f48 | "Record the load sweep and what still misses under overload" |
|---|---|---|
| Each run in its own scheduler autogroup (`setsid`) | 0%, 0%, 0% | 100%, 100%, 100% |
| The same, and all validators on one CPU in slots 3 to 22 | 88%, 88%, 25% | 100%, 100%, 100% |
| Competing with compilers, started within 20 s of each other | 88% | 75%, 63%, 88% |
| The same, on two CPUs throughout | 0% | 50% |

A further run of the new version beside compilers, started a minute earlier, had 0%. No invariant was violated in any run.

## Not fixed: a path remembers a throttled rate
The transport alone ran in virtual time: 12 nodes, the same round-trip times and loss, and 24 transfers of 2.5 or 6 MB per slot. Eight slots had throttles.
The table has the milliseconds of a slot's median and slowest transfer, as means of six seeds.

| `congestion/` of | First slot, before the throttles | 1st slot after | 3rd | 9th |
|---|---|---|---|---|
| 6912f48 | 411, 939 | 1,027, 3,767 | 507, 1,645 | 420, 1,017 |
| The new version | 408, 747 | 588, 1,747 | 531, 1,322 | 433, 1,108 |

In both, the slowest transfers take many slots to recover, probably because a path's first transfer after a throttle starts at the remembered rate.
That rate doubles in 180 s of idle time. A shorter `RECOVERY_INTERVAL` was not tried, and would add loss on paths that stay slow.
