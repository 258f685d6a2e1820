# A lost `index` directory prevents a start on a read-only disk

**Promise.** A lost index is rebuilt, in memory if necessary, and a read-only disk starts and serves its entries (`docs/storage.md`).

**Trigger.** The whole `index` directory is deleted, and the data directory becomes read-only.

**Seen.** In two of two runs, the validator exited with "I/O error on …/index: Read-only file system". With the directory in place, it serves its shard.

**Cause.** `Directory::create_and_lock` in `crates/store/src/directory.rs` fails if it cannot create a subdirectory. `Index::load_runs` also lists that directory.
