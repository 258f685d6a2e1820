# `network authority --once` succeeded with any key after a rotation

An independent tester of the operator's tools found it, with `authority/test_once_succeeds_with_retired_key.py`. It exited with 0 and signed nothing, until the schedule ended.

**Cause.** The key check was skipped whenever the file's `next_authority` was the current authority, so that the old key could finish publishing.

**Fix.** Only the key that signed the last record has that exception, and only while no record is due. `--dry-run` needs the current key.

**Test.** `retired_or_unrelated_key_fails_once_it_cannot_sign`.

**Cost and limits.** None.
