# Followers return an importer before its exporter if both export an unchanged state

- **Kind:** wrong answer (order of packages).
- **Promise:** "Within a slot, a builder's package follows those that it imports from" (docs/builder-guide.md, "Follow a core").
- **Trigger:** plain use, one builder, one core, no fault. A imports the state by its segments root and exports it unchanged. B, in the same slot, imports from A by package hash and also exports it unchanged, as two empty blocks do.

**Expected:** A, then B. B contains the hash of A, so the order is unambiguous.

**Got:** B first in about half of the pairs: 9 of 14 with `follow`, and 5 of 14 with Python.

**Repeats:** 2 of 2 runs. The control, in which the state changes, has 0 of 14 with both.

**Cause:** an imported root matches every package of the slot that has this root, although A imported it from an earlier slot. A then seems to import from B. Rust breaks the cycle by report hash (crates/client/src/follow/order.rs:69), and Python by the order of its visits (python/src/coreguard/follower.py:198). Neither prefers a dependency by package hash, which is certain, to one by root.

**Elsewhere:** `coreguard_subscribePackages` uses the Rust follower. By reading, Rust's fallback to the lowest position can also select a third package that is outside the cycle and imports from it.
