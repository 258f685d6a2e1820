# A status subscription stayed silent for a disputed hash

An independent tester of the followers suspected it from the code. It has no script.

**Cause.** Since the fix of `rpc/test_rpc_status_subscription_ends_in_outage.py`, every failed lookup was retried.

**Fix.** A dispute that refine does not resolve ends the subscription with that error, as in 5c6e8ca.

**Test.** `test_rpc_status_subscription_reports_a_lasting_dispute`, on real processes.

**Cost.** It also ends if an outage kept a dispute from being resolved.
