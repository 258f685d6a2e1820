# With a time offset, `status` reported an outage of replaced validators

Found by an independent tester of restores, with `status/test_status_ignores_network_offset.py`. Four of six validators had been replaced within the network's offset. `status` gave `has_quorum` false, and `network peers` printed two validators.

**Cause.** `poll_network_status` asked the roster of the local clock's epoch, and checked that clock only if more than a third of them answered with a later time.

**Fix.** It calls `sync_clock` if one validator is ahead and those that are ahead or silent exceed a third, or if all are silent and it has bootstrap peers. The rule that moves the clock is unchanged.

**Test.** `status_follows_the_offset_after_most_validators_were_replaced`, which fails without the fix.

**Cost.** Such a status polls twice, and the first poll waits up to 5 s. In an outage of all validators, a status with bootstrap peers also waits for the clock's poll. If all were replaced, it needs a bootstrap peer.
