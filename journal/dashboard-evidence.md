# What the dashboard may claim

## Problem

The page inferred more than a validator knows. On devnets of six validator processes:

- A validator that was not a guarantor showed a green "On time" for any guarantee that it stored within
  the slot. It never sees assurances, so it did the same for a package without a quorum.
- After a restart, a package that was certified during the outage showed as "Late by 1.37 s".
- A core with two dead guarantors looked idle.

## Options for learning whether a package is certified

The counts are computed for 1,023 validators and 341 busy cores. Only the last option was built.

| Option | Cost |
|---|---|
| Guarantors send each certificate to all validators | 341 receipts of 141 KB, or 48 MB per validator and slot, and a protocol change |
| The page checks every package in the grid | At least 341 × 683 = 233,000 requests per slot for each open page |
| The page checks the cell that the operator selects | At least 683 requests per package and selection |

## Decision

A cell is green only with evidence: the validator's own timeline as a guarantor, or a certificate that it
collected on request. Most cells of a healthy network are therefore blue, "Guaranteed, not confirmed".
A failed check is shown with its slot and is not stored, because the quorum may come a moment later.

A core is stalled if two guarantors are unreachable, not merely disconnected: a starting validator is
disconnected from everyone. Stalled cells count against the on-time ratio.

The history is not rebuilt from the store after a restart, since the store has no arrival times. Earlier
cells are "Not observed", and selecting one lists its packages through the client.

## Wrong guess

A guarantee's `slot` looked like the time of signing, which would have dated a backfill. It only
identifies the group's term. An arrival counts as backfilled if that slot precedes the end of the
validator's last sync, or if the guarantee's distribution window has ended.
