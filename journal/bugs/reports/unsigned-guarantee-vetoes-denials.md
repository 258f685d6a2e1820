# One lying validator fails `list`, audits and the gateway's 404 with an unsigned guarantee

- **Kind:** false errors that blame the schedule, for as long as the validator likes.
- **Promise:** `list` has each certified package if at most a third of the validators lie (docs/guarantees.md). A key is unknown if two thirds deny it (docs/protocol.md).
- **Trigger:** the network is older than its retention. One nearby validator of six answers each CE 205 with a guarantee whose signatures are zeros, and whose slot is in an old record that clients skip. It withholds that record over CE 233, and lists one invented position over CE 208.

**Got:** `list`, an audit of a valid package whose parent has expired, and a lookup of an unknown hash all fail with "no known schedule record covers epoch 5". The gateway answers 503 instead of 404 for an expired input. If the mock supplies the record, all four are correct.

**Cause:** `add_lookups` in crates/recovery/src/lookup.rs sets `unknown_epoch` on one peer's word, even for a report that does not match the key. `fetch_signer_records` asks only that peer for the record. `search_peers` in guarantees.rs then returns `UnknownEpoch` although two thirds have denied the key.

**Elsewhere:** `is_audit_retriable` accepts this error, so `follow --audit` should retry it until the package expires.
