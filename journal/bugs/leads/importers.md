# Importers, expired roots and later rosters: tests and leads

The build was b486b5e. The find is `imports/test_guaranteed_parent_called_unknown.py`.

## Tried without a find

- 30 chains of three pipelined packages on two cores, by hash and by root, on slow uplinks. Both followers kept the order, and `follow --audit` gave every verdict.
- Audits after three of six validators were refilled, or replaced by successors that started before or after the parent's expiry.
- A refill after the certification of a child whose parent was guaranteed in an outage.
- Three wipes and a further successor, after four of six validators were replaced in a network with a time offset.

## Leads

- A validator that starts before the network is a retention period old does not log "the repair of expired roots has ended", for which the README tells operators to wait. That held for six successors in two runs. It is fixed: see `bugs/root-repair-skipped-in-first-retention-period.md`.
- The root repair's delay doubles, so it can resume late after a long outage.
- A root repair after a restore from a backup, signals during `audit_until_settled`, and deferral across a rotation were not tried.
