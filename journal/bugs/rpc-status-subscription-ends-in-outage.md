# A status subscription ended after one failed lookup

Found by an independent tester of the clients, with `rpc/test_rpc_status_subscription_ends_in_outage.py`. With half of the validators down, the subscriber got an error and no outcome.

**Cause.** The subscription's loop returned the lookup's error.

**Fix.** It keeps the last status and tries again in the next slot.

**Test.** `subscription_outlasts_lookups_that_fail`.

**Cost and limits.** A subscription that starts in an outage sends nothing until a lookup succeeds.
