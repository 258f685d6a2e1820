# A fork undid final blocks, and raised no alert

An independent tester of the operator's tools found it: `ledger/test_fork_raises_no_alert.py`. Five of six validators went back to backups that were a minute old, certified a package, and then moved to the sixth's longer branch. `ledger_conflict_height` stayed 0.

**Cause.** A conflict was looked for only in the recent blocks. The event store noticed the other branch, but set no metric, and logged another message than the one that the guide names.

**Fix.** The event store reports both: when a snapshot's tree contradicts the head's, and when fetched events do not continue the stored ones. That covers each fork that has changed an event, at any age.

**Test.** `ledger_recovery::fork_that_is_older_than_the_recent_blocks_is_reported`. It fails without the fix.

**What remains.** An old fork that undoes no event is not reported, and a restart clears the metric.
