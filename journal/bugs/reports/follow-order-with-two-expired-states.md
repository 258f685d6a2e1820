# Followers misorder a slot if both roots of a cycle have an expired exporter

- **Kind:** a wrong order, without any fault. The fix of `follow/test_follow_order_after_exporter_expired.py` is incomplete.
- **Promise:** within a slot, a builder's package follows those that it imports from (docs/builder-guide.md).
- **Trigger:** a builder exports state B, and later state A. After B has expired, one package imports A by root and exports B. Another of the same slot imports that B and exports A. A follower reads the slot after the first exporter of A has been deleted.

**Got:** in two runs, `follow` and Python each returned 6 and 7 of 12 importers before the only package from which they could have imported. Without the first export of B, none.

**Cause:** CE 253 names no slot, so both roots count as exported earlier, although the first B had expired before the import. `break_cycle` in crates/client/src/follow/order.rs and `sort_by_imports` in python/src/coreguard/order.py then take the first member of the cycle. The exporters' anchor slots would decide it.
