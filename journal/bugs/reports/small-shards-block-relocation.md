# A refilled, full disk stays full if its shards are small

**Kind:** late expiry. **Promise:** STORE-8, and a full disk empties as its data expires. The journal of `expiry/test_full_disk_blocks_relocation.py` names this limit, but the README's known issues do not.

**Trigger:** a validator refills an empty disk under load, and the disk then becomes full. Packages have 3,000 bytes. At 1,023 validators, by calculation, a publication below about 700 kB has a shard below 4 KiB.

**Got:** in 150 of 200 retention slots, it deleted 3% to 10% of its bytes, and a full peer 50% to 58%.

**Repeats:** 3 of 3 runs, one of them with packages of 7,000 bytes. The control passes.

**Cause:** `discard_expired_shards` in `store/relocation.rs` frees only whole blocks between two heads, so the copies and the checkpoint get no space.
