# Queued reads make a Python submission fail

- **Kind:** a certified package gets no receipt, without any fault. The read queue introduced it.
- **Promise:** `client.compute_report` makes the expected report for `report_check`, which is the only way to check a PVM program's report (python/README.md). Submissions take no permit (journal/bug-python-concurrent-reads-fail.md).
- **Trigger:** one client has queued reads that together take longer than a submission's `timeout_secs`, and that submission's `report_check` calls `client.compute_report`.

**Got:** `OutcomeUnknownError` ("it is certified, but its report was not checked") after the whole timeout, in 2 of 2 runs. The package has no imports, so its check reads nothing. With the default check, the receipt took 0.1 s beside the same reads.

**Cause:** `Client.compute_report` in python/src/coreguard/client.py has `_limit_concurrency`, and permits are granted in order. The submission's deadline runs meanwhile.

**Elsewhere:** by the code, a builder that calls `compute_report` between `build_package` and `submit_package` waits as long, and its package can miss the signing window.
