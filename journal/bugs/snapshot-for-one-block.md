# A validator that was one block behind got a whole snapshot

An independent tester of the ledger saw it: a mock that polled every 20 ms got 55 snapshots in 275 blocks. A real peer then also scans its store again, and has no blocks to serve, so it passes snapshots on.

**Cause.** The state has a new head before the log's sync, and `recent_blocks` has its block only afterwards. In between, `encode_update` saw a peer that was behind and no block for it. Slow disks widen that interval, and also make peers ask.

**Fix.** Such a request first waits for the driver's next step, by which the block is published.

Publishing the block before the sync was rejected: its certificate can contain the leader's own precommit, which must be durable first.

**Cost.** A request for a snapshot waits for one more step of the driver.

**Test.** `validator_that_is_one_block_behind_gets_no_snapshot` fails without the fix.
