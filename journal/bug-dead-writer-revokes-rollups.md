# A writer that died still revoked rollups

It was the known limit of `bug-paused-writer-revokes-rollups.md`.

**Cause.** A prefix of the desired state was byte for byte a deliberate removal, so only a change of format can tell them apart.

**Fix.** A version that removes an authorization or changes a quota must end with the line `# end of desired state`, also on a pipe. That text is invalid anywhere else, so no prefix of a valid file ends with it. It is a comment, which earlier releases ignore.

**Rejected.** A count at the top goes stale with `keygen >>`, and then matches a prefix. A list of revoked builders misses a lost quota. A rename is invisible to `--once`.

**Test.** `prefix_revokes_nothing_after_its_writer_has_died`. The tests and harnesses that revoke now write the line.

**Cost.** An upgrade step: a revocation without the line is reported as `desired_state_error`, and not signed.

**What remains.** Additions need no marker, because `keygen >>` must keep working. A writer that dies between a new rollup and its quota therefore authorizes it without one. `new_rollup_is_not_signed_if_its_writer_dies_before_the_quota` is the expected failure.
