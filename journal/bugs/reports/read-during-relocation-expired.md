# A read that overlaps a relocation is refused as expired

**Kind:** wrong answer, caused by the fix of `repair/test_refill_doubles_disk_use.py`. **Promise:** data is readable during its retention (docs/guarantees.md).

**Trigger:** a validator has refilled its disk, and relocates a section while a client reads one of its shards.

**Expected:** the read succeeds.

**Got:** CE 139 is refused as `Expired`, with 41 to 105 slots of retention left.

**Repeats:** six reads in the one confirming run. The control, without a refill, has none.

**Cause:** a long reply keeps the location of its record, and `Store::read_blocks` takes a deleted section for expiry.

**Elsewhere:** a lookup that has read the index before the copy omits the record.
