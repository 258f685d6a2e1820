# A follower of one core takes a package's child for its exporter

- **Kind:** a wrong order, without any fault or race. The fix of `follow/test_live_order_counts_later_exporter.py` is incomplete.
- **Promise:** within a slot, a builder's package follows those that it imports from (docs/builder-guide.md).
- **Trigger:** four packages of one slot export Z on core 1, A and Z on core 0, and A on core 1. Each imports from the previous one, the last by package hash. A follower selects only core 0.

**Got:** in two runs of 16 chains, `follow` and Python both returned the third package before the second 9 and 10 times. The fourth names the hash of the third, so only the second can have been its source. If the fourth exports another state, neither did.

**Cause:** `rank_exporter` in crates/client/src/follow/order.rs and `_rank_exporter` in python/src/coreguard/order.py give the first and the fourth package the same rank, so the report hashes decide. They ignore that the first has no import, and that the mappings of the fourth name a pending package. Both facts are in the reports that they have fetched.

**Elsewhere:** `subscribePackages` uses the Rust follower. By the code, an unselected package that imports and exports A has the same effect.
