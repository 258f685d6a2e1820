# A signer of an expired parent stalled audits

An independent tester of lying validators found it, with `imports/test_expired_parent_stalls_audit.py`. `audit` had not ended after 50 s.

**Cause.** The signer still returned the guarantee, and the lookup waited for its package until the timeout, several times.

**Fix.** Every 3 s during a lookup, an audit asks for the expired roots. Once two thirds confirm them, it needs no lookup. Ending the fetch instead would fail a new package that only a slow guarantor has.

**Test.** `signer_that_withholds_an_expired_parent_does_not_stall_an_audit`.

**Cost and limits.** Such an audit takes 3 s longer. If too few validators have the root, it still waits for the timeouts before it ends as incomplete.
