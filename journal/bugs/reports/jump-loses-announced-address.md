# After a clock jump, `status` cannot reach a predecessor that has moved

**Promise:** An announced address "takes precedence until you remove `public_address`", and an old validator runs "until `status` lists it in `replaced_may_stop`" (docs/operator-guide.md).

**Trigger:** A validator moves with `public_address`, and is replaced while the schedule has its old address. A shared clock jump then overtakes its tenure.

**Got:** It runs, but is in `replaced_unreachable` 100 slots later, in 4 of 4 runs. Without the jump it is in `replaced_may_stop` (2 of 2). The journal predicts this, but the README does not list it.

**Cause:** `list_scheduled_keys` (crates/recovery/src/addresses.rs) uses `list_tenures`, which counts retention by slots. So do crates/client/src/addresses.rs and `push_announcement` (crates/node/src/addresses.rs).
