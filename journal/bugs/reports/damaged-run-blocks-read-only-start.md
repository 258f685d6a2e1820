# One damaged index run prevents a start on a read-only disk

- **Kind:** a validator serves none of its intact shards, after two faults of one disk. Nothing is lost.
- **Promise:** "A full or read-only disk starts and serves its entries", and the index "can always be rebuilt from the sections" ([storage](../../../docs/storage.md)).
- **Trigger:** one byte in the footer of the older of two runs is damaged, and the file system is read-only. The script takes about three minutes to fill two runs.

**Got:** the validator exits with "I/O error on …/index/START-END~: No such file or directory". On a writable disk it starts.

**Repeats:** at 95cd0dd, once with the script and once on a remounted tmpfs. The control passed once.

**Cause:** `Index::open` in crates/store/src/index/maintenance.rs passes each gap before a usable run to `rebuild_range`, which must write a run. Only the range after the last run can stay in memory.
