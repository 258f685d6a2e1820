# Honest slow readers evict each other until a third of them fail

- **Kind:** regression from the fix of `transport/test_slow_readers_block_reads.py`. Some readers get a false "unavailable".
- **Promise:** BRIEF-2, and SEC-3: a reader needs only 128 KiB in 30 s. These take 30 times that.
- **Trigger:** 80 `fetch bundle` processes read a 12.6 MB bundle from six healthy validators over a shared 80 Mbit/s.

| Binary | Readers | Failed | First success | Last exit |
|---|---|---|---|---|
| 5c6e8ca, two runs | 80 | 0, 0 | about 80 s | 144 s, 192 s |
| After the fix, two runs | 80 | 23, 27 | after 185 s, 222 s | 225 s, 229 s |
| After the fix, 30 Mbit/s | 30 | 0 | 187 s | 196 s |

**Got:** no read ends until, after 120 s, enough readers have given up with "validators are overloaded" or "is unavailable: 0 of the 3 required shards were received".

**Cause (from the code and the comparison):** 31 shards of 4.2 MB fill `client_memory`. Each reader is below the protected rate of one reservation per 30 s, so every waiter evicts one after 5 s. `Holder::get_deficit` (crates/node/src/limits/eviction.rs) is absolute and grows with age, so the victim is the oldest holder, which is nearest to its end. A bundle shard cannot be resumed, so the victim starts again and evicts the next. Holders last about as long as the queue takes to turn, which is less than a transfer.

**Elsewhere (read only):** `validator_memory` and both upload budgets use the same rule without the 5 s delay. An upload holds twice its bundle, so below 6.7 Mbit/s a full-size one is evictable after 1 s, and one that waits for its imports records no progress. Streamed replies need 21 KB/s once about 200 are open.
