# A follower's order and its first slot

## Problem

A follower traced at most 16 packages to break a cycle of equal segments roots, and then let the report hashes decide. A chain of 22 packages in one slot came out reversed, and nothing told the consumer. `follow --from-slot 1` was silent too: after slot 1 had expired, it started at the oldest retained slot.

## The trace

The limit existed because any builder can add to an ancestry by exporting one of its roots, with 3,072 imports per package and a survey per import.

| Option | Result |
|---|---|
| A limit of 64 | It orders the known case, and fails at 65. |
| No limit, breadth first | One hostile package delays the trace by 3,072 surveys. |
| No limit, fewest imports on the path first, until the first proof | Chosen. A wide package is expanded only after all narrower paths. |

Stopping at the first proof is safe. If one root of the cycle only descends from the other, its proof contains that of the other, which then has the shorter chain. If both have independent exporters, either order puts each importer after an exporter of its root.

Without a proof the trace visits the whole ancestry within the slot, which the admission rates bound. That cost was not measured against a hostile builder.

## Guesses

Some orders cannot be proven, and waiting for an uncertified exporter could stop a follower for a retention period. Ending with an error would let any builder stop the followers of its core. So the follower returns the package with `is_order_uncertain` and a warning, if:

- a cycle has no proven start;
- its imports decide the order, but its package has expired or is not in its bundle;
- it imports from an uncertified package of its builder whose slot has settled;
- its report maps the hash of any known package that comes later.

Reading the code for silent guesses found two more faults. Two builders of one core were never ordered, because a package was fetched only if its own builder or another core shared its slot. And an importer waited only for an exporter of its own slot, although a pipelined rollup's parent is usually in the previous one. The guarantors are now asked for that slot too. An older exporter that only its signers hold may stay unknown: asking all groups of the unsettled slots would triple the requests, and the chance of a 2 s timeout.

An import by root is not compared with later slots or with other builders' uncertified packages. That would fetch every importer, and any builder could cause it. A later package with the same root usually restores a state.

## The first slot

A cursor's first slot is now required like any later boundary, without a change of the cursor's format. Slot 0 keeps meaning the oldest retained slot, because it is the default of every interface and the value in every example. Setting `has_advanced` in `Cursor::new` was the first idea, but the change of that flag is what makes the CLI save a new cursor after its first poll.
