# `lost+found` in `sections` prevents a validator's first start

**Kind:** a validator does not start. A variant of `storage/test_index_subdirectory_blocks_start.py`. **Promise:** a validator starts on an empty data directory (docs/operator-guide.md, "A lost disk").

**Trigger:** `sections`, which holds nearly all data, is the mount point of a new ext4 file system, and `identity` does not exist yet.

**Got:** exit status 1, "I/O error on data/sections/lost+found: Is a directory".

**Repeats:** 2 of 2. The control, with the directory in `index`, starts.

**Cause:** `Header::load` opens every name in `sections`, and takes any name as proof that the directory is not new (crates/store/src/identity.rs:71-80). `examine_sections` ignores names that are no section numbers.
