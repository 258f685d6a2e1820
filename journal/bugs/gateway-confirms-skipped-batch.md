# A batcher's gateway confirms a put that strict nodes skip

A review of the gateway found it (K41), and the manual warned of it. If the network's time was over 60 s ahead and only the batcher's gateway lacked `--strict-from`, puts succeeded and every node skipped those batches for good.

**Cause.** The gateway compared the certification's time with its clock only if it had the flag itself.

**Fix.** It always compares. `--no-strict-nodes` turns that off for a chain without the strict rules, which could otherwise never put on a network with a lasting offset.

**Cost.** A gateway cannot tell that offset from its own slow clock, so by default puts now fail with a clock that is over 30 s slow. `gateway/test_gateway_repeats_expired_result.py` needs puts with a clock that is an hour slow, so its gateway got the new flag. Its timing and assertions are unchanged.

**Option not taken.** Comparing with the validators' wall clocks would keep such puts, but misses the offset while those clocks are still ahead.

**Test.** `gateway/test_gateway_confirms_skipped_batch.py`.
