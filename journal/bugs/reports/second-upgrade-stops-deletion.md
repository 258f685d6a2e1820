# An upgrade after a rollback stops deletion, and disks grow beyond the sizing formula

**Kind:** disk use, which stops receipts if the disks were sized by the formula. **Promise:** the sizing formula (docs/operator-guide.md). Deletion is late only "if more than a third were down together" (docs/storage.md).

**Trigger:** a rolling rollback to 5c6e8ca, which the changelog allows, and later a second rolling upgrade. At most one validator is down at a time.

**Expected:** disk use stays level.

**Got:** with 50 slots of retention, the smallest data directory grew from 23.8 MB to 34.3 MB in 38 slots. In the control it had 20.2 MB. Deletion resumed after one retention period, so disk use can nearly double.

**Repeats:** two of two runs. The control passed.

**Cause:** 5c6e8ca advances the saved floor, and leaves `state/running-time` as it is. `RetentionClock::load` (crates/node/src/chain/retention.rs) uses the floor only if that file is absent, so the whole rollback counts as downtime. `follow_retention_times` cannot correct it, because all peers have the same lag.
