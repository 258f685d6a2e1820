# Python called the outcome of an oversize package unknown

Found by an independent tester of the clients, with `admission/test_python_oversize_outcome_unknown.py`. `OutcomeUnknownError` advised a resubmission that could never succeed.

**Cause.** Its own check lacked four limits, and the 98 bytes of authorization that count as input. A refusal alone proves nothing.

**Fix.** It checks every limit that validators check, and raises `RejectedError`.

**Test.** `test_defects_that_the_client_can_verify_are_rejected`.

**Cost and limits.** None.
