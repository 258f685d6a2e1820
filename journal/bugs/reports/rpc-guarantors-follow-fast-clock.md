# `coreguard_guarantors` names the wrong validators while the clock is ahead

**Kind:** a minor wrong answer. **Promise:** RPC "works while its clock is ahead" (CHANGELOG.md).

**Trigger:** one validator's clock steps an hour ahead, and a caller omits `slot`.

**Expected:** the current guarantors, or an error.

**Got:** those of a slot an hour later, in 6 of 6 calls. The reply does not name the slot.

**Repeats:** 2 of 2. The control, with a correct clock, passes.

**Cause:** `get_guarantors` (crates/rpc/src/methods.rs) defaults to `node.get_status().slot`, and not to the slot of `Node::get_client_time`.
