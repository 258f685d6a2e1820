# After an interrupted proposal, the authority signs one key at two indices

**Kind:** broken promise, with the effects of `procedures/key_moves_to_another_index.md`. **Promise:** "A key cannot move to another index" (docs/operator-guide.md).

**Trigger:** with nine validators, the authority proposes a new key at index 1, and cannot write its records file. The operator corrects the edit to index 2. The disk returns when three records are due.

**Expected:** it signs the proposal, and then reports an invalid desired state.

**Got:** the signed records have the key at index 1, and later at index 2.

**Repeats:** 2 of 2. The control, with another key for index 2, passes.

**Cause:** `check_indices` and `revalidate_target` run before `sign_due_records` (crates/client/src/authority/mod.rs), whose loop keeps the target after it has signed the proposal. `step_roster` and the validators compare only adjacent records.
