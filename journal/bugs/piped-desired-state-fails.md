# `network authority --once` failed on a piped desired state

An independent tester of custody found it, with `authority/test_piped_desired_state_fails.py`. The command reported a TOML error for `--desired-state /dev/stdin`. The fix of `authority/test_half_written_state_revokes_rollups.py` had caused it.

**Cause.** The file was read a second time, to see that it had stopped changing, and a pipe is then empty.

**Fix.** Only a regular file is read again.

**Test.** `desired_state_is_read_once_from_a_pipe`.

**Cost.** None.
