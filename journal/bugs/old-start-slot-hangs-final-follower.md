# A follower of the final order hangs on an old start slot

An independent tester of the ledger found it (C9), with a client that already knew a head.

**Cause.** The follower checked its start only after a successful read, and validators refuse a slot whose events they have deleted. `wait_for_certification` had the same order, and gave `LedgerUnavailable` for an expired entry.

**Fix.** The follower checks before each read too. `wait_for_certification` checks the retention after a failed read.

**Tests.** `deleted_start_is_reported_to_a_client_that_knows_a_head`, and `follow/test_old_start_slot_hangs_final_follower.py`.
