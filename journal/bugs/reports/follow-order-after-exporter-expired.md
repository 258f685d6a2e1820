# Followers misorder a slot that restores a state whose earlier exporter has expired

- **Kind:** wrong answer, in plain use. It is a variant of `follow_order_with_reverted_state`.
- **Promise:** within a slot, a builder's package follows those that it imports from (docs/builder-guide.md).
- **Trigger:** a package exports state X. In one slot, 190 slots later, block B imports X by root and exports Y, and block C imports Y and exports X again. A follower reads that slot 110 slots after the first package has expired, while B and C are retained.

**Got:** in each of two runs, `follow` and Python returned C before B in 7 of 12 slots. In the control, which follows before the expiry, all are in order. So they are five slots after the expiry.

**Cause:** the cycle is broken at the import whose root an earlier package has exported. `is_exported_earlier` in crates/client/src/follow/order.rs and `_is_exported_earlier` in python/src/coreguard/order.py ask only for stored packages. Validators keep the roots of deleted ones (CE 252), which neither asks for.

**Elsewhere:** `subscribePackages` uses the Rust follower.
