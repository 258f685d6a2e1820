# A cancelled submission kept its journal locked

**Found by** an independent tester of deployments in the field. After 18 to 31 of 100 short Python timeouts, opening the journal again raised `BlockingIOError`.

**Cause.** The job that syncs the journal has a clone of it, and `run_blocking` lets a job outlive its caller. The same held for a file's journal, and for opening a chain's.

**Fix.** These jobs use `run_scoped_job`. Dropping its future drops a job that has not started, or waits for a running one and drops its output.

**Cost.** A cancellation blocks its thread for the rest of one sync. The gateway and JSON-RPC use no journal, so a stalled disk cannot block their executors this way. Waiting in `open` instead would need a list of abandoned jobs for the whole process, and would not help another process.

**Tests.** `cancellation_returns_once_the_job_has_released_its_values`, and `outcomes/test_cancelled_call_keeps_journal_locked.py`.
