# `follow` reverses a chain that imports only by segments root

**Promise:** Within a slot, a builder's package follows those that it imports from (RUST-6).

**Trigger:** Five packages of one slot export Y and Z on core 1, A and Z on core 0, and A on core 1. Each imports the root of the previous one. A follower reads core 0.

**Got:** Rust and Python both reversed 8, 11 and 10 of 16 chains in three runs, and none if the last package exports B.

**Cause:** `History::rank_exporter` (crates/client/src/follow/order.rs) and Python's `_rank_exporter` give equal ranks to all unselected exporters of the slot that have imports. Their packages, which name the imported roots, are not fetched. journal/bugs/descendant-counts-as-earlier-exporter.md mentions this limit.
