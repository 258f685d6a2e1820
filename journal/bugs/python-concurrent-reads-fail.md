# Concurrent reads of one Python client failed

An independent tester of the clients and connectors found it, with `reads/test_python_concurrent_reads_fail.py`. On a healthy network, 311 of 400 `fetch_file` calls and all 400 `find_guarantee` calls raised `UnavailableError`.

**Cause.** Nothing bounded the calls, so the timeouts of handshakes and streams measured the client's own queues, and hedges added to those.

**Fix.** A client runs eight reads at a time. The others wait before any of their timeouts or hedges starts.

**Test.** `test_concurrent_reads_wait_before_they_send_requests`.

**Rejected.** A limit on streams or dials lies inside the timeouts and hedges of the callers, which would still count the wait.

**Cost and limits.** Eight slow reads delay the others, and `timeout_secs` of `find_guarantee` excludes that wait. Submissions, `wait_for_receipt` and followers take no permit: they can wait for long, and a queued package would miss its signing window.
