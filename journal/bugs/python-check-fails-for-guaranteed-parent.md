# Python withheld a receipt while the parent was being scattered

An independent tester of the connectors found this, with `imports/test_python_check_fails_for_guaranteed_parent.py`. An importer that was certified 10 s before its parent raised `OutcomeUnknownError` within 3 s.

**Cause.** Validators deny a guaranteed package until their shard arrives. The report check ended at its first failed lookup after the receipt, whereas Rust's retries.

**Fix.** The check retries an `UnavailableError` twice per slot until the submission's timeout, and then reports the last one.

**Test.** `test_check_waits_for_a_parent_that_is_unknown_at_first`.

**Cost.** If the parent is never found, the unknown outcome comes only at the timeout.
