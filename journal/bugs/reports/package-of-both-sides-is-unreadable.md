# After the repair of different records, one stopped validator fails reads by hash

**Promise.** Reads continue with a third of the validators down (`docs/guarantees.md`).

**Trigger.** Three of six validators hold a different record. A builder sends each package to the RPC of a validator on each side, and gets receipts. The operator follows "Different records". After 80 slots `incomplete_validators` is empty, and one validator of the kept side stops.

**Seen.** `fetch file --package` failed with "too few validators answered the lookup" for 1 to 9 packages, in four of four runs, two of them with an earlier form of the script. It also failed for one package in a run that submitted only to the kept side. It works with all six validators, and `fetch --receipt` works with five. If the builder submits after the repair, the script passes.

**Cause, from reading.** The dropped side keeps and serves its invalid guarantee of the certified report. `select_without_valid_copy` in `crates/node/src/custody/revalidation.rs` only prevents a withdrawal, and nothing replaces the stored guarantee with a valid copy. Those validators count as down for the lookup until the report expires.
