# `verify --online` accepts a forged receipt on the word of one empty validator

**Kind:** wrong answer. **Promise:** "Validators, clients and `verify --records` or `--online` reject" the records of a retired authority key (docs/guarantees.md).

**Trigger:** the authority's key is rotated, and the retired key forges a receipt. During an outage, the only validator that answers has started on an empty directory. No validator lies.

**Expected:** a rejection, or an error that too few validators answered.

**Got:** exit 0 and `is_valid: true` without a warning, for a file that was never submitted.

**Repeats:** 2 of 2. The control, in which that validator keeps its directory, passes.

**Cause:** `verify` calls `fetch_schedule` (crates/cli/src/commands/verify.rs:57), which succeeds after any one answer without a new record (crates/client/src/discovery.rs:115). `merge_excerpt` then accepts an embedded record that no validator holds (crates/protocol/src/schedule/mod.rs:72).

**Elsewhere (read, not run):** every caller of `verify_with_schedule` whose schedule ends before the rotation.
