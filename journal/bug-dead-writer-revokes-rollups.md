# A writer that dies still revokes rollups (open)

It is the known limit of `bug-paused-writer-revokes-rollups.md`.

**Cause.** A prefix of the desired state is byte for byte a deliberate removal, so only a change of format can tell them apart.

**Failed attempt.** The commit "Require an end marker in a desired state that removes entries" refused removals and changes of quota unless the last line was `# end of desired state`. It stopped the prefix, but also every revocation that follows the released guide, so a revoked builder stayed authorized. `status_shows_a_signed_change_of_the_rollups_before_it_takes_effect` failed, and the change was undone. An independent tester of the schedule's fixes also found that `--dry-run` ignored the marker; that script, `dry_run_ignores_end_marker`, went with it. Any marker has that cost.

**Rejected.** A count at the top goes stale with `keygen >>`, and then matches a prefix. A list of revoked builders misses a lost quota. A rename is invisible to `--once`.

**Test.** `prefix_revokes_nothing_after_its_writer_has_died` is the expected failure.
