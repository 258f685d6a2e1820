# A lost running time is taken for an upgrade, although peers state a time

**Kind:** lost shards. **Promise:** OPS-2, and `docs/storage.md`: without `state/running-time`, a validator deletes nothing until more than a third have told it their time.

**Trigger:** after a shared clock jump, all six validators stop and two lose that file. Two others start 12 s after the rest.

**Got:** one validator deleted its overtaken data. It did not refill it when the others returned, and was not in `incomplete_validators`. The package stayed readable from the other five.

**Repeats:** 5 of 5 runs, one of them with three lost files and one late validator. The control passes.

**Cause:** `adopt_retention_time` in `chain/retention_poll.rs` calls `confirm_upgrade` after three answers, of which two state a time. It does not count the silent validators as ones that may have a time.
