# A lying validator that is replaced disables its honest successor, which calls itself complete

- **Kind:** replacing a liar does not restore its index, and the operator is told that it has.
- **Promise:** receipts can be collected throughout retention while a quorum is up (docs/builder-guide.md). `status` names the validators that are incomplete (docs/operator-guide.md).
- **Trigger:** a replaced validator keeps running. It answers each CE 214 after 4 s, with an unknown digest for the second slot of the range. One other validator of six then stops.

**Got:** for 90 s, `receipt` fails for an earlier package, although five honest validators are up and ready. `status` has `fewest_holders` 4, but no incomplete or syncing validator. The successor reports 0 unsynced slots and 0 missing shards. With equally slow but true seals, the receipt is collected.

**Cause:** `inherit_exclusions` in crates/node/src/custody/inheritance.rs counts a reading as failed only if it covers no slot. One slot per reading lasts up to 10 s for each retained slot, which is longer than retention. Meanwhile the successor assures nothing of the predecessor's slots, and holds `round_lock`, which closing a slot needs. The function does not read `is_predecessor_lost`.
