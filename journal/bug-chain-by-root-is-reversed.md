# `follow` reverses a chain that imports only by segments root (open)

An independent tester of the last fixes found it with `verdicts/chain_by_root_is_reversed`, which is the expected failure. Its report has the trigger and the runs.

**Cause.** `History::rank_exporter` (crates/client/src/follow/order.rs) and Python's `_rank_exporter` give equal ranks to all unselected exporters of the slot that have imports. Their packages, which name the imported roots, are not fetched. journal/bug-descendant-counts-as-earlier-exporter.md mentions this limit.

No fix has been tried.
