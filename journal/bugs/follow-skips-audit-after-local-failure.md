# One failure of the local worker left a package unaudited

Found by an independent tester of the CLI, with `cli/follow_skips_audit_after_local_failure`. `follow --audit` printed `null` and moved its cursor.

**Cause.** Every failure of refine counted as an unknown program.

**Fix.** `Client::is_audit_retriable` separates the two, and the others are retried.

**Test.** `audit_is_retried_after_a_local_failure_but_not_for_an_unknown_program`.

**Cost and limits.** A program that always fails locally, as by a timeout, stops `follow --audit` with warnings until it expires.
