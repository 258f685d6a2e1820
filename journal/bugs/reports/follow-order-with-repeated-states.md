# Followers return an importer before every exporter of its import if a slot repeats a state

- **Kind:** wrong answer, in plain use. It is a variant of `follow_order_with_reverted_state`.
- **Promise:** within a slot, a builder's package follows those that it imports from (docs/builder-guide.md).
- **Trigger:** an earlier slot has exported state Z. The packages of one slot each import the previous state by root, and export A, B, A, or A, B, A, Z.

**Got:** in two runs, Python returned the exporter of B before both exporters of A in 9 of 16 chains of the first form. In the second form, `follow` and Python each misordered 8 of 16. In the control, where no state repeats, all are in order.

**Cause:** both clients follow the first pending exporter of each package until they meet a cycle, and choose only among its members (`break_cycle` in crates/client/src/follow/order.rs, `sort_by_imports` in python/src/coreguard/order.py). The package that can go first, the importer of Z, is outside the cycle of A and B. Rust first returns packages without pending exporters, which covers the first form. Python does not. A search of all pending packages for one whose roots have all been exported would cover both.

**Elsewhere:** `subscribePackages` uses the Rust follower.
