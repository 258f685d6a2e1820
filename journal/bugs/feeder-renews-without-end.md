# While the network's time is ahead of the L1's, `evm feed` pays in every poll

An independent tester of the connectors found it (D22).

**Cause.** `needs_header` expected the trust to last until the header's time plus the period, but `acceptHeader` limits that time to `block.timestamp`.

**Fix.** The feeder applies the same limit, with the time of the L1's pending block. It also compares `trusted_until` with that time.

**Why not the latest block.** On a chain that makes blocks only for transactions, its time stands still, so the feeder would never renew and the trust would expire. If a node has no pending block, the later of the latest block's time and the system clock counts. On such a chain, a feeder whose own clock is also a day ahead still pays too often. It cannot tell that from an idle chain, where not paying loses the contract.

**Cost.** Two requests in each poll.

**Tests.** `trust_ends_one_period_after_the_time_of_the_last_head`, and `evm/test_feeder_renews_without_end.py`.
