# At and past saturation

## Problem
On 128 machines, `target-double.toml` had 7% of its packages inside the slot, and 226 of 5,440 without a receipt ([target-internet.md](target-internet.md#twice-the-load-again-at-b59e624)).
The summaries of that run, split by slot and by validator index, show five things.

- **The CPUs were full from slot 0.** Validators' threads got 2,020 to 2,150 ms in every slot, whatever they asked for. The median latency rose from 2.8 s to 5.3 s by the rotation, and to 7.1 s after it.
- **A third of the largest cost was a reserve.** A package had about 2.5 signers, and the third member computed until the package was available.
- **Many losses were the testbed's.** A host stopped its validators one second after its own builders had finished. The last slot lost 65 packages where others lost at most 25, and their traces show unreachable validators.
- **Groups with two or three starved members lost 91 of their 272 packages.** A validator on the CPU that takes the network's interrupts computed 39% of its packages. Two such members raced on the same ones.
- **The 300 ms of background time in slots 1 and 2 was not the lottery**, whose ring is built on the idle pool, in about 180 ms altogether. The other large job of the background pool is the prefault, which
  touched 125 MB while the next package already had its memory. Validators grew to 983 MB, at 4 to 5 ms per MB ([fresh-memory.md](fresh-memory.md)). That is inferred, not profiled.

No order of one queue can drain a backlog on full CPUs. Only less work can.

## Options
Packages without a receipt, of 180: the simulation of [slow-groups.md](slow-groups.md), with three seeds and refine times that vary by 20%. The columns are the slots per package of one group's members.

| | 0.5, 1.5, 9.5 | 0.5, 1.5, 1.7 | 0.5, 1.8, 2 | 0.5, 2, 3 | 1.3, 1.3, 1.3 | 1.5, 1.6, 1.7 | 2, 2.2, 2.4 |
|---|---|---|---|---|---|---|---|
| Before | 8 | 6 | 7 | 21 | 6 | 18 | 29 |
| A package with a guarantee goes last | 8 | 6 | 10 | 21 | 7 | 17 | 31 |
| That, and oldest first | 8 | 6 | 9 | 22 | 4 | 17 | 31 |
| That goes last, and an outrun member takes the newest package | 5 | 0 | 2 | 11 | 8 | 17 | 30 |
| Members announce their ends, and the last one ranks the package last | 5 | 0 | 1 | 10 | 3 | 11 | 32 |
| **The last one defers it, even if its CPU is then idle** | 6 | 0 | 0 | 10 | 0 | 9 | 31 |
| That, and oldest first | 6 | 0 | 0 | 10 | 0 | 10 | 32 |

The losing variants are in "Experiment: let an outrun guarantor take the newest package" and "Prefault memory only while no package is computed, and try variants of deferral".

Taking the newest package needs no message, but does nothing for equal members, and saves no CPU time. A fixed turn for each member was not built: in a third of the groups one member is starved, and the turn would
fall on a sound one. An announced end covers both cases, since the starved member is the last.

## Deferral
- A member announces its end when it starts, from the time of the builder's last job. A job that others guaranteed first is only a lower bound, and is not announced.
- After a rotation the last forecast carries over. Without that, all three computed both the inherited and the new package.
- The member that defers says so. The signers then take over its third at once, and a waiting signer sends that third instead of duplicates.
- A wrong or false announcement costs one package at most the member's own job time and half a slot. The member then defers nothing of that builder for five slots.
- It starts at half a slot per package, so the target, at a quarter, never defers.

**Ties.** `two_slow_members_divide_the_packages` failed on a third of its seeds, which was blamed on the test. A trace of each member's starts showed two ties in the product. Both are stable, because members that compute the same package also start the next one together.

| Tie | Fix | Seeds that lose a package, in the simulation |
|---|---|---|
| An outrun member's lower bound equals the signer's time, so it does not expect to be last. | The lower bound gets a sixteenth more. | Members at 0.5, 1.7 and 1.9 slots: 2 of 20 before, and 0 of 20 after. The longest latency fell from 24 s to 18 s. |
| Equal members each see the others end later, by the announcement's delay. | Within a 32nd of a slot, the highest index counts as the last. | Three at 1.35 slots: 9 of 20 before, also with the first fix, and 0 of 12 after. |

**Cost.** The two signers are chosen by forecast and not by the race. With equal members at 0.95 slots on CPUs of their own, 61 of 180 packages were late instead of 45. Two uplinks carry the shards, which by
arithmetic adds about 160 ms at 1,023 validators. At 87 validators the stage did not lengthen.

**A fault that it exposed.** A starved member that defers its new core's package goes on with its old core's, and reports that it computes. The builder believed that for a slot after the rotation, and one package was lost in the
simulation. Members of a former group no longer confirm each other.

## Measured
Each cell is one run without LTO, so these are indications and not confirmed gains. "After" has deferral and the prefault's condition.

On one host, 96 validators shared nine CPUs, with an eighth of the packages' size and link rate, 170 ms of refine and data on a tmpfs. The two runs were simultaneous, on different CPUs.

| Slots 3 to 13 | Before | After |
|---|---|---|
| Inside the slot, of 352 | 18 | 202 |
| Median latency in the worst slot, ms | 10,609 | 3,732 |
| Refine, ms per validator and slot | 150 to 180 | 118 to 135 |

On 11 machines, 87 validators had the full packages and `--mtu 8900`, without tickets. The first run on the new machines was the one at the top left, which may have cost it time.

| | Before | After | After, with refine at niceness 6 |
|---|---|---|---|
| 2.6 s slots, 1,250 ms of refine: inside the slot | 34% | 44% | 75% |
| Median of `data`, less refine's CPU time, ms | 1,498 | 1,246 | 1,096 |
| Idle CPU time | 10% | 28% | 30% |
| Memory, MB | 619 | 523 | 517 |
| 2.4 s slots, 1,450 ms of refine: median in slots 3 and 13, ms | 3,294 and 5,771 | 3,170 and 3,283 | 3,212 and 3,227 |
| Without a receipt | 2 of 165 | 0 of 435 | 0 of 435 |
| Median of `data`, less refine's CPU time, ms | | 1,701 | 1,613 |
| Idle CPU time | 3% | 20% | 23% |

For the second "before" run, the summaries of only five machines were collected. At 2.4 s a package cannot be inside its slot.

## Niceness
Refine at a lower priority gained 90 to 150 ms in both classes and both loads, mostly in transfers. [waiting-signer.md](waiting-signer.md) found it neutral at the target. On a single CPU it now has niceness 5, and the background
pool 15, which keeps their ratio. With more CPUs the executor has its own, and coding would take the niceness for background work and use one thread.

## `rotation.toml`
**Wrong guess: that a newer package's trial preempted the slowest packages.** A trial needs 1.5 slots of running, and these refines take a tenth of one. Each slow package was due just before a rotation, and its group's new core
then got one or two resent packages, which precede an earlier core. They had receipts already, or got them meanwhile. A guarantor now looks an inherited package up in its own store, and ranks it last once it has a guarantee.
The healthy p99 was 568 ms in one run on a busy host, against 1,754 and 1,111 before.

## `overload.toml`
Its two phases ran in the simulation for 100 seeds, with each refine longer by a random time of up to 0, 8, 16 or 24% of a slot. No package of slots 17 to 24 was late, and every seed had at least 40% of the receipts.
Ten of the 51 seeds with the two largest spreads had a late package in slot 34. The likely cause is that a light package then needs more than its trial of a quarter slot, which takes a host that is 1.5 times too slow.

## Not done
- A scatter keeps all 80 MB of shards until its last assurance, or for two slots. Only 26% of the scatters at 1,023 validators got every assurance. Keeping copies of the missing shards alone would lower the peak.
- A rotation still discards an unfinished refine of the earlier core when the group is busy, and the next group repeats it. Letting it finish would break the rule that the current core gets the CPU at once.
