# Followers return an importer before its only exporter if it restores an earlier state

- **Kind:** wrong answer, in plain use. It is a variant of `follow_order_with_equal_roots`.
- **Promise:** within a slot, a builder's package follows those that it imports from (docs/builder-guide.md).
- **Trigger:** an earlier slot has exported state X. In one slot, block B imports X by root and exports a new state Y. Block C imports Y by root and exports X again, as when a queue is filled and emptied.

**Got:** `follow` and Python each returned C before B in 8 of 14 slots, although only B ever exported Y. In the control, where C exports a new state, all are in order.

**Cause:** B appears to import X from C, and that cycle is broken at the lowest report hash (`OrderedPackages::pop_next` in crates/client/src/follow/order.rs, `sort_by_imports` in python/src/coreguard/order.py). Only X has an exporter outside the cycle, which a lookup of the root would show.

**Elsewhere:** the same holds if a package of the same slot has exported X first, which needs no lookup.
