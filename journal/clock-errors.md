# A shared clock error that outlasted its correction

This design was replaced by that of `slots-never-repeat.md`.

All validators' clocks run four hours ahead, packages are signed, and the time source is corrected. The
first release then refused every submission for four hours, also after restarts, and still reported
itself ready. The tests are `simulation::clock_errors`.

| State that kept a future slot | Effect | Now |
|---|---|---|
| The signing log's pruning mark, on disk | Every lower anchor was refused | Pruned by count |
| The first signable anchor of a process that started during the error | The same, until its next restart | Set again |
| The settled cursor, on disk | Missed guarantees were called unknown | Not believed while it is beyond the current slot |
| Stored guarantees with future anchors | A lost shard was not repaired until its slot came | Adopted if many peers hold them |
| The lottery's timers, an epoch long | A lottery could open late | They read the clock every slot |

## The signing log

| Option | Why not |
|---|---|
| Lower the mark when peers confirm an earlier time | The pruned slots occur again, and the log would permit a second report in them. |
| Keep the pruned *ranges* | Safe, but it only postpones the outage to those slots. An error that lasts longer than its offset stops signing at once. |
| Keep entries for the retention window | 806,400 entries at the admission limit, all in memory |
| Keep the 65,536 highest anchors | Chosen. It needs no clock, and the file has at most 6 MB. |

## A lost disk as well

A process cannot tell an old disk from a current one, so it refuses unlogged anchors from before its
start. After the time has gone back, "before its start" includes the future, and refusing all of that is
the outage again. So the first sync now also fetches guarantees with future anchors, and the signer
compares its report with the stored guarantees while the log syncs. That leaves a signature that never
became a guarantee, whose log is lost, in a slot that occurs twice. No machine has a record of it, and
only the determinism of refine keeps the second signature equal to the first.

The first test of this passed with the comparison disabled, because a resubmission is answered from the
store. It now sends the package as a co-guarantor's share.

## What remains

Expiry believes a time that two thirds of the validators confirm. In a testbed run with 12 processes,
1 s slots and a retention of 10,000 slots, the four-hour error therefore deleted every shard. With 28 days
of retention it would delete the oldest four hours.
