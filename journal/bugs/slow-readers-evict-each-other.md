# Honest slow readers evicted each other

An independent tester of the public ports found it, with `transport/test_slow_readers_evict_each_other.py`. Of 80 readers at 1 Mbit/s, about a third failed, although all succeed on 5c6e8ca.

**Cause.** The fix of `slow_readers_block_reads` evicted the holder with the largest deficit, which is the oldest and so the nearest to its end. It started again, and evicted the next.

**Fix.** Of the holders that are too slow, the one that has transferred least is evicted. All 80 now succeed, in 139 s (5c6e8ca: 144 and 192 s; one host).

**Test.** `slow_readers_that_exceed_the_reply_memory_all_finish`.

**Cost.** A peer that stalls near its end is evicted after younger slow readers. Its timeout of 30 s still ends it.
