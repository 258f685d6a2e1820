# A refilled, full disk stays full if its shards are small

An independent tester of the fix in `bugs/full-disk-blocks-relocation.md` found it: `expiry/test_small_shards_block_relocation.py`. It is open, and loses nothing: each section is deleted when its newest entry expires.

**Cause.** A shard below 8 KiB may contain no whole block to free.

**Considered, not built.** Freeing the heads too would make the next start take them for lost entries, and reopen all slots. A reserve file would need up to a sixteenth of the store, and could itself fill the disk.
