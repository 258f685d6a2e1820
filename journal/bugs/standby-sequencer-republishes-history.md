# The example's standby sequencer published a losing block for every past height

**Found by** an independent tester of the builder's tools. A standby with an empty directory needed one slot for each of the rollup's 20 blocks.

**Cause.** The sequencer submitted a block before it read the final order, and then applied only one.

**Fix.** Before each block it reads the core's events up to the ledger's head, and applies the blocks that are decided. A follower could not say whether it had reached a head, so `LedgerCursor::get_event_count` is new. If the decided block is the one that this sequencer sent before a crash, and its package is retained, it still collects that receipt.

**Rejected.** Treating a pause of the follower as the head: that is a timeout, and a slow read would again publish losing blocks.

**Cost.** One more read of the ledger for each block. A standby can still lose the heights whose blocks have receipts and are not yet final.

**Tests.** `sequencer_that_is_behind_publishes_no_block_of_a_decided_height` and `chains/test_standby_sequencer_republishes_history.py`.
