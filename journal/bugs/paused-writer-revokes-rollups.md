# A writer that paused for over 3 s still revoked rollups

It was the known limit of `bugs/half-written-state-revokes-rollups.md`. That bug's script shows it with a pause of 14 s, and then passes with the fix.

**Cause.** Only the file's contents were examined, and a prefix is byte for byte a deliberate removal.

**Fix.** The authority adopts no version that removes a rollup or a quota while a process has the file open for writing. A running authority reports that as its `desired_state_error` and repeats its last state, and `--once` fails. It looks for writers in `/proc`, which shows an unprivileged process only its own user's. It also watches the directory with inotify, which shows every user's writes since its start.

**Rejected.** A read lease needs ownership of the file. A required last line, or a required rename, would break every existing procedure. Holding back all edits would break a script that keeps its temporary file open during `--once`.

**Test.** `prefix_is_not_signed_while_its_writer_pauses` and `both_methods_detect_a_writer_until_it_closes_the_file`.

**Cost and limits.** One scan of `/proc` per attempt to adopt a removal. A writer that closes the file after a prefix, because it dies or appends in steps, leaves exactly what a deliberate removal leaves, so no fix exists. Only the 3 s protect against a writer on another host, one of another user that paused before the authority started, or any writer on a system other than Linux.

**Replaced.** `bugs/dead-writer-revokes-rollups.md` has the fix that made this one unnecessary.
