# Admission beside a backlog

## Problem
A core admits two packages per slot, with a burst of four. New scenarios showed that a slot's first package competed
with its own rollup's older ones for those admissions. With eight packages per slot and no fault, 40% of the first
packages were inside their slot and one was given up, which breaks invariant 6. After a restart, resent packages used
up the burst, and the next two new ones waited 1.7 s each.

## Options
| Option | Result |
|---|---|
| A higher rate or burst | Not built: any fixed rate fails for a rollup that sends more |
| One exemption per core and anchor slot | Not built: three leads can each see a different package first, and would refuse each other's shares |
| One exemption per core, recent anchor slot and origin | Chosen: both failing scenarios pass |

An exempt package still counts towards the backlog. A builder gains at most one package per slot at each of its three
guarantors, because only the current and the previous slot have an exemption.

## Bounding the wait
Those three exempt packages per slot exceed the two that drain, so a builder that submitted in sequence grew the backlog
to its limit of 12 intervals, and a refused package waited two slots. Builders and shares now have a backlog each. That
of builders is capped at their burst, so the retry time is at most half a slot. That of shares omits exempt packages, or
it would fill up and refuse what a lead had admitted.

Thirty runs of `coreguard submit` in sequence, on a devnet of 6 validators with 6 s slots. Three devnets of each version
ran at the same time, as development builds on one shared 32-core host with a load average above 30.

| | Longest wait | All 30 | Median |
|---|---|---|---|
| One backlog | 11.9 s in each run | 54 s in each run | 20 to 25 ms |
| Two backlogs | 3.0 s in each run | 31 to 34 s | 37 to 43 ms |

The second version also has the [journal](outcomes.md) and other changes, so its median is not due to admission alone.

## A first package behind its builder's shares
With one backlog per builder, `overlapping/bursts.toml` missed at eight packages per slot: 67 to 97% of the first packages were inside their slot in 14 runs, of which one passed. `6912f48` passed its one run.
At a rotation, three leads admit a builder's waiting packages at once, so shares raised its backlog to 12, while a first package was limited to 8. Its refusals said to retry after up to three slots.

| Option | Result |
|---|---|
| A limit of 16 for every first package | Not built: many builders on one core would come nearer to the group's quota |
| No limit, if at most two builders have a backlog | 100% in two runs. A review found that a third key, which submits now and then, lets two others sustain 2.67 packages per slot. |
| **A limit of 16, if at most two builders have a backlog** | The same for one builder, whose backlog stays below that |
