# A writer that died revoked rollups

It was the known limit of `bugs/half-written-state-revokes-rollups.md` and `bugs/paused-writer-revokes-rollups.md`.

**Cause.** An omission was an instruction. A prefix of the desired state is byte for byte a deliberate removal, so only a change of format can tell them apart. Both earlier fixes guessed from the writer's behaviour instead.

**Fix.** A file must state all that it removes from the last record, or it is invalid (`authority/removals.rs`).

| A prefix can lose | The file must have |
|---|---|
| A rollup, or a builder's second entry | The builder's key, or the authorizer hash of that core, in `revoked` |
| A quota, or one limit of a quota in table form | `"unlimited"` for that limit |
| The last digits of such a limit | A newline after a final number |
| `programs`, after inline arrays | `programs`, if it has no table header and the schedule has other than the default |

A file that both revokes and lists a builder is invalid, so a forgotten item of `revoked` cannot make a later prefix valid. The check runs again before each signature, because an interrupted proposal can add a rollup that the adopted file lacks. An omission does not end a starting authority: it repeats the last record, and `/ready` gives the reason.

The wait of 3 s, the scan of `/proc` and the inotify watch are deleted. An edit is now adopted within 250 ms, on any system and from any host.

**Cost.** Deleting an entry, as the guide of 0.3.0 says, no longer revokes it. Every fix has that cost. The error names the remedy, and the alert `CoreguardAuthorityNotReady` fires. A prefix can still lack an addition that is not signed yet, which then waits for the next record. That includes a new rollup's quota, unless its line precedes `cores`: such a prefix is exactly what `keygen >>` writes.

| Option | Why it lost |
|---|---|
| An end marker for removals. The commit "Require an end marker in a desired state that removes entries" had it, and was undone. | `keygen >>` appends after the marker, so the old file is a valid prefix of the new one. Its `--dry-run` also ignored the marker. |
| A count or a digest at the top | It goes stale with `keygen >>`, and then matches a prefix. |
| `cores = []` or `revoked_cores` in the entry | The first is a valid prefix if a builder has two entries. With either, an operator who has deleted the builder's key could never make the file valid, since records hold only hashes. |
| Listing each changed entry of the roster by its bytes | One rule covers everything, but each change of a quota would need an opaque token. |
| A required rename | `--once` cannot see it, and `generate > new; mv new old` renames a prefix. |

**Wrong guess.** The first report rejected a list of revoked builders because it misses a lost quota. The quota only needed its own explicit form. And a first version required `programs` in every file whose schedule differs from the default. The fixture of 0.1.0 failed, because the default has gained `pvm` since.

**Tests.** `no_prefix_of_the_desired_state_changes_the_schedule` tries every length of three layouts. `prefix_revokes_nothing_after_its_writer_has_died` was the expected failure. `prefix_does_not_revoke_the_rollup_of_an_interrupted_proposal` covers the second check.
