# The example's follower waited for an expired block

Found by an independent tester of the CLI, with `cli/rollup_follower_waits_for_expired_block`. A new follower hung silently once block 0 had expired.

**Cause.** It waited for the next height without a bound.

**Fix.** It fails once the cursor has finished the anchor slot of a later block.

**Test.** The end of `rollup_resumes_without_losing_or_repeating_a_block`.

**Cost and limits.** A new follower of an old rollup needs another follower's checkpoint.
