# One edit that replaced a rollup's key left it without any key for a record

An independent tester of the operator's tools showed it with `authority/test_deferred_rollup_splits_key_change.py`. It was a regression of the [wait for a new rollup's quota](truncated-state-drops-new-quota.md), and `--dry-run` did not predict it.

**Cause.** The new key waited for a quota, while the same edit's revocation was signed at once.

**Fix.** A new entry does not wait for a limit that a revoked entry has lacked too, on any core, so a move to another core is covered.

**Option that lost.** Deferring the revocation as well would let a leaked key work for another record.

**Test.** `replaced_key_is_revoked_in_the_record_that_adds_its_successor`.

**Cost.** While the revocation of an unlimited rollup is unsigned, a stalled writer can again get another new rollup signed without its quota. An entry that lacks a limit of the key that it replaces still waits, and `--dry-run` does not show that.
