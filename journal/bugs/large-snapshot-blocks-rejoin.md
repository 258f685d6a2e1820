# A validator on a slow link never got the ledger's snapshot

An independent tester of the limits found it: `ledger/test_large_snapshot_blocks_rejoin.py`. In 100 s, a validator behind 1 Mbit/s received 12.6 MB, but not one snapshot of 3.2 MB. Its absence kept slots open, and so the snapshot large. A review had predicted it.

**Cause.** The transfer had fixed timeouts and a fixed limit, and began again after each failure. `network recover` had the same, with 60 s.

**Fix.** Both fetch a pinned snapshot in parts, and only silence ends that. [snapshot-transfer.md](../snapshot-transfer.md) has the design, the figures and the cost.

**Tests.** `long_snapshot_arrives_once_over_a_slow_link`, `interrupted_snapshot_continues_at_its_offset` and `stalled_sender_of_a_snapshot_is_replaced`, in `ledger_recovery::rejoin`, fail without the fix. `series_of_authority_blocks_hides_no_final_block` now stalls the new request in place of the old one.
