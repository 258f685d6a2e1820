# A key can move to another index, and is then never released

**Kind:** broken promise. **Promise:** "A key cannot move to another index" (docs/operator-guide.md).

**Trigger:** validator 5 is replaced and released. The desired state then names its key at index 4.

**Expected:** the authority logs an invalid edit.

**Got:** it signs the move. The key goes from `replaced_may_stop` back to `replaced_still_needed`, although its successor is complete, and stays there. No data is lost.

**Repeats:** 2 of 2. The control, with a new key, passes.

**Cause:** the key is compared only with the previous record (crates/client/src/authority/plan.rs:106, crates/protocol/src/record.rs:113). A validator with any index never says that it may stop (crates/node/src/custody/retirement.rs:214).

**Elsewhere (read, not run):** `list_successors` looks only one epoch ahead, so a key that a later signed record brings back is in `replaced_may_stop` until then.
