# Live followers return an importer before its large exporter

- **Kind:** wrong order, in plain use.
- **Promise:** "Within a slot, a builder's package follows those that it imports from" (docs/builder-guide.md; "Follow cores" in docs/protocol.md). An import may name "the hash of a package that is already guaranteed".
- **Trigger:** no fault. Validators have uplinks of 100 Mbit/s. A builder sends 12 MB, and a small importer with the same anchor and core once that is guaranteed. The importer is certified about 0.6 s before its exporter.

**Expected:** the exporter first, as a later follower of the same slot has it.

**Got:** the importer first, in 16 of 16 pairs from `follow` and in 15 from Python. With 500 Mbit/s, four pairs were in order.

**Repeats:** 4 of 4 runs. The control, whose importer waits for the exporter's receipt, has none.

**Cause:** `Follower::check_candidates` (crates/client/src/follow/mod.rs) passes only the certified candidates to `OrderedPackages::fetch`, so no importer waits for an exporter that is still being scattered. That exporter may not be listed yet, but the importer's report names its hash. Python's `_select_certified` does the same.

The guide lets later packages pass one "while a third or more are down or lack" its shards. Read to include each ordinary scatter, that would leave no order for a live follower.
