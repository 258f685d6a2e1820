# Groups that need more than a slot per package

## Problem
On 128 machines, `target-double.toml` lost one of 5,440 packages ([target-internet.md](target-internet.md#twice-the-load)). One member of its group was starved, and the second needed a
little more than a slot per package. Under the newest-first order such a member skips a package whenever it has fallen a slot behind, and never has spare CPU time to return to it.
The skipped package then waits for the next group, which serves it last too.

The starved members are probably those that share a CPU with the machine's network interrupts ([target-tail.md](target-tail.md)). That is one validator in eight, so one group in 23 has two.

## The order
| Option | Verdict |
|---|---|
| Oldest first | Not built. One hiccup makes several packages late, and an overload outlasts its cause ([scheduler.md](scheduler.md)). |
| Whatever a co-guarantor has signed goes first, without a limit | Not built. Beside a fast lead that is everything, so a member at half speed would finish only what builders have given up. |
| The same from two slots after the anchor, while the package can end within five | 58 of 60 receipts at 1.25 slots per package. A newer package could still pass, so the oldest ones were left at the rotation. |
| The same at once, and the builder leaves a former group's queue after a third of a slot | Chosen. The two were added together. |

A package that nobody has signed also goes first after two slots, because all three members may skip the same one, and a new group inherits unsigned packages. That would delay the recovery from an overload.
So it does not cover the anchors at which a package of that builder ran for over 1.25 slots.
Both rules apply only to a package that is alone in its anchor slot. At first they covered one package of each. In one of two runs, `overload.toml` then kept a backlog of three slots, and three of 32 later packages were late.

Receipts of 60 in the simulation: two cores for 30 slots, with three rotations and one slow group. The columns are its members' slots per package.

| | 0.5, 1.1, 9.5 | 0.5, 1.2, 9.5 | 0.5, 1.3, 9.5 | 0.5, 1.5, 9.5 | 0.5, 2, 9.5 | 0.5, 3, 9.5 | 1.2, 1.2, 1.2 | 1.5, 1.6, 1.7 | 2, 2.2, 2.4 |
|---|---|---|---|---|---|---|---|---|---|
| Newest first | 60 | 57 | 57 | 54 | 49 | 44 | 57 | 52 | 49 |
| Chosen | 60 | 60 | 60 | 57 | 52 | 48 | 60 | 54 | 48 |

From 1.2 slots on, the backlog costs the next group two packages inside their slot.

## Three more faults
- **Memory.** A signer kept 105 MB per package until its rotation ended, if no second signature came. Nine of those filled `package_memory_mib`, after which it refused everything. They now keep half of it.
- **Updates went to a dead job.** After a cancellation, the co-guarantors' streams stayed with the old job. The new one learned neither their signatures nor that the package was available.
- **A slow transfer kept old packages out.** A lead admitted an old package only while no other was arriving, and a share from a starved member arrives for seconds. Only transfers of less than a quarter of a slot count now.
  Telling the builder to return after one transfer time, and not after a quarter of a slot, was reverted. In `rotation.toml`, a package then waited behind two refines of its guarantors' new core, probably resends, and the p99 was 1,608 ms.

## Measured
24 validators on three 8-core machines, with the classes and slots of `target-double.toml`, `--mtu 8900`, for 24 slots and without LTO. Two or three of the eight groups are slow, which is far more than on 128 machines.
One run each. The first two rows lack the last of the three fixes.

| In each slow group | Packages without a receipt, of 192: before | After |
|---|---|---|
| One member at 30 Mbit/s, and one with `slow_refine` 2.8 | 8 | 5 |
| 12 busy loops on one member's CPU, and 2 or 3 on a second's | 26 | 20 |
| 12 and 1 busy loops, with `refine_ms` 1,300 | 13 | 5 |

The second row is beyond any order: its second members need two to three slots per package. In the other two, the traced losses are where a slow group inherits the backlog of another slow group.

With one slow group, whose throttled member had 10 to 30 Mbit/s, the gain was not reproduced beyond 1.3 slots per package. `slow_refine` 3.2 took 1.35 slots, and lost three packages before and after.
`slow_refine` 2.8 lost 5 before, and 12 after, in a run in which groups without a fault were late too. Fewer packages were inside their slot in both. With 2.6, two were lost.

The trace of one of those showed a fault of the builder. A second slow upload counts as proof that the builder's own link is the limit, and is then left to run. Both had gone to slow members, so the builder
never tried the next group. A slow upload to a former group is now cancelled if some guarantor has had the whole bundle. No run above has that fix.

**Wrong guess:** that the queueing delay keeps a new group from admitting old packages. On saturated CPUs in a sample it stayed at 0 to 3.4 ms, below the 4 ms of `BACKLOG_DELAY`.

## Receipts against offered load
`target-double.toml --sample-groups 1 --mtu 8900 --slot-ms N` for 40 slots, without tickets or a rotation, and with `overloaded = true`. Each run had an 8-core machine to itself. [Plot](../docs/overload.svg).

| Offered, times the target | 2 | 3 | 4 | 5 | 6 | 7.5 |
|---|---|---|---|---|---|---|
| Receipts of 40 (of 12 in the first column) | 12, 12, 12 | 40, 40, 40 | 40, 39, 40 | 33, 33, 32, 30 | 21, 19, 23 | 14, 14, 13, 14 |
| Mean, times the target | 2.0 | 3.0 | 4.0 | 4.0 | 3.2 | 2.6 |
| Stand-ins that shed nothing, one run | | | | 2.5 | 1.8 | 0.6 |

The earlier figure of 5.0 at five times came from 11 slots, in which the backlog had not yet reached its limit.

**Most of the collapse was the sample's.** Stand-ins pushed every offered package, so a real validator spent 470 ms of each 1,200 ms slot on shards that no network could have produced.
For packages that are marked `overloaded`, they now finish the share that the real groups do.

Beyond five times the curve still falls. At six times a lead signs about 29 packages and builders get 21: the members choose different ones, or finish after the five slots. A member learns what another has signed, but not what it runs.

With 3 s slots and 2.5 packages per slot in slots 4 to 11, all eight packages from slot 14 on were inside their slot, in three runs.

## `rotation.toml` misses its healthy p99
At `b59e624`, on a host that was also copying files, the fault slots were all inside the slot, and the healthy p99 was 1,754 ms against 1,500. The slowest
packages were due in the last tenth of a slot, had their bundles within 510 ms, and then took 1.2 to 2.0 s for a refine of 0.57 s, on all three guarantors. Their
processes spent 1.3 s in refine meanwhile, so other packages ran first. The likely cause is the trial that a builder's newer package gets, which lasts a quarter
of a slot and so outlasts a whole refine here. A running job that is predicted to end within that time should probably keep the CPU. That is not built.

That guess was wrong. [saturation.md](saturation.md#rotationtoml) has the cause.
