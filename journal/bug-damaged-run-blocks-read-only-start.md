# A damaged index run prevents a start on a read-only disk (open)

An independent tester of the operator's tools found it with `runbook/damaged_run_blocks_read_only_start`, which is the expected failure. The validator exits with an I/O error, and serves none of its intact shards.

**Cause.** `Index::open` rebuilds each gap before a usable run by writing a run. Only the range after the last run can stay in memory.

No fix has been tried.
