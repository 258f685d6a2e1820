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
