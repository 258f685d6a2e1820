# A new rollup was signed without the quota that was still being written

An independent tester of the builder's tools reproduced it (A17, K54), with `authority/test_truncated_state_drops_new_quota.py`. The quota followed its entry by 2 s, a record fell due between them, and the rollup was unlimited for an epoch.

**Cause.** A running authority adopted any valid text within 250 ms, and an entry without a quota is valid.

**Options.** Requiring a quota in each new entry is the only complete fix, but it breaks the guide's `keygen --cores >> desired-state.toml`. `keygen` cannot print one, since an appended `quota` would then be a duplicate key. A lease shows a writer that has the file open, but not an operator who is about to edit it.

**Fix.** A new rollup that leaves one of its limits unstated is adopted only half an epoch after it appeared, or at most ten minutes. The rest of the file is adopted at once.

**What failed.** The whole file first waited until it was unchanged for that time. An independent tester of the fix showed that a series of edits then delayed a revocation without end (`authority/test_repeated_edits_starve_authority.py`, and `further_edits_do_not_delay_a_rollup`).

**Test.** `rollup_is_not_signed_before_its_quota_is_written` fails without the wait.

**Cost.** Such a rollup can miss one more record. A writer that dies exactly before the quota still leaves a file that says "unlimited", and a start or `--once` takes the file as it is.
