# A host without workers ran programs without a memory limit

The audit of the promises found it (LESS-56). If the host denied new processes, or a shared library had not set the worker's command, a validator or client ran untrusted programs in its own process, beside its key, after one log line.

**Fix.** That fallback is deleted. The run fails with "cannot start a worker", as a local failure that reaches no report. A library can still choose `PvmMode::InProcess`.

**Test.** `failure_to_start_a_worker_is_a_local_failure` now includes `EPERM`. `restricted_host_logs_one_message_and_computes_the_same_report` had required the fallback for that case, and keeps its other three.

**Cost.** Such a validator signs no PVM package, so its two co-guarantors must.
