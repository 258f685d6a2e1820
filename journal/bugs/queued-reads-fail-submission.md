# Queued reads made a Python submission fail

An independent tester of the read queue found it, with `reads/test_queued_reads_fail_submission.py`. A certified package ended with `OutcomeUnknownError`.

**Cause.** `Client.compute_report` waited behind all queued reads, while the deadline of the submission that called it ran.

**Fix.** It takes no permit, like the default report check.

**Test.** `test_report_check_does_not_wait_for_reads`.

**Cost.** Its imports share the link with the running reads.
