# The dry run and a running authority read a pipe twice

An independent tester of maintenance found it, with `authority/test_dry_run_reads_pipe_twice.py`. `--dry-run` reported a TOML error for a valid desired state from a pipe, and so did the `/ready` of a running authority.

**Cause.** The dry run read the path again to name the builders, and the authority to look for edits. A pipe is then empty. `bugs/piped-desired-state-fails.md` had fixed only `--once`.

**Fix.** The dry run reads the text once. The authority keeps the text of a path that is not a regular file, so it can also retry a load that had no quorum, and resolve its DNS names each epoch.

**Cost.** A second text that is written to a named pipe is not read. Edits need a regular file.

**Test.** `running_authority_keeps_the_desired_state_from_a_pipe`, and a piped dry run in `network_from_keygen_accepts_a_new_rollup_and_a_new_validator`.
