# A running follower returned nothing after a rollback to 0.3.0

An independent tester of the operator's tools found it: `upgrade/test_rollback_stalls_running_follower.py`.

**Cause.** A follower took "no validator has a ledger" as an error once its client had seen a head, and so never listed again. The check of a listed slot's expiry and `find_first_retained_anchor` used that head in the same way.

**Fix.** All three go by what the validators answer now, as a new client does. Dropping the head instead would have let a later reply go back to an older one.

**Test.** `upgrades::running_follower_continues_after_a_rollback` fails without the fix.

**Cost.** None. A follower of the final order still waits, since 0.3.0 has no such order.
