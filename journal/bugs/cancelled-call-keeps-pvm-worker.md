# A cancelled call left its PVM worker running

An independent tester of the clients found it, with `programs/test_cancelled_call_keeps_pvm_worker.py`. The worker kept a client's only long-running thread, so the next submission timed out in its report check.

**Cause.** The client's refines had a `RefineControl` that nothing cancelled.

**Fix.** `run_cancellable` cancels it when its future is dropped, for report checks, local runs and audits. The resolution of a dispute in `recovery` still runs to its end.

**Test.** `dropping_the_future_cancels_its_refine`.
