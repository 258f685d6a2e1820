# One slow validator makes Python's follower return importers first

- **Kind:** a wrong order. `follow/test_python_live_order_across_cores.py` suspected it, and its fix does not cover it.
- **Promise:** within a slot, a builder's package follows those that it imports from (docs/builder-guide.md).
- **Trigger:** one of six validators has a downlink of 20 Mbit/s. A builder gets the receipt of a 4 MB package, and then sends a small one with the same anchor that imports it by hash.

**Got:** in two runs, each of five live Python followers returned 3 to 9 of 30 importers before their exporters, on the same core and across cores. `follow` returned none first, nor did Python without the limit.

**Cause:** a live pass takes the page of one validator (`_split_slots` in python/src/coreguard/listing.py), which may have stored only the importer so far. `sort_by_imports` in order.py orders only what that pass has found. An importer should wait for a listing of two thirds, or until its sources are known to be returned.

**Elsewhere, by the code:** Rust's sampled polls take three listers, which can all lack the exporter from 12 validators on.
