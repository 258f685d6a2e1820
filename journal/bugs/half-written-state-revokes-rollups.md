# The authority signed a half-written desired state

An independent tester of the operator's tools found it, with `authority/test_half_written_state_revokes_rollups.py`. A record fell due while the file was rewritten in place, and revoked every rollup.

**Cause.** The authority signed in the poll in which it first read new contents, and a prefix of the file is often valid.

**Fix.** Contents that would change the schedule are adopted only if they are the same 3 s later, also at the start and with `--once`. A running authority signs due records from the previous state meanwhile. It logs a warning when it adopts a revocation.

**Test.** `file_that_is_being_rewritten_is_not_signed`.

**Cost and limits.** An edit, and a `--once` that makes one, take 3 s longer. A write that stops for longer is byte for byte a deliberate removal, so nothing can tell them apart. The guide says to save by renaming.

**Replaced.** `bugs/dead-writer-revokes-rollups.md` has the fix that made this one unnecessary.
