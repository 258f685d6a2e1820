# One new shard lets a predecessor without its volume be released

- **Kind:** a release while the successor lacks certified shards. It takes one faulty validator. The [journal](../predecessor-without-volume-released.md) names this limit of 4d36881.
- **Promise:** a validator is in `replaced_may_stop` only after its handover ([operator guide](../../../docs/operator-guide.md#replace-a-validator)).
- **Trigger:** a validator restarts without its volume shortly before its replacement, and assures one small package. It and its successor have `repair_mbit = 1`, so that repair outlasts the tenure.

**Got:** it is in `replaced_may_stop` while the successor's `coreguard_missing_shards` is 7. Those shards are on the detached volume. The other five validators keep theirs, so only redundancy is lost until repair ends.

**Repeats:** three of three runs. The control passed. In one run of the same trigger, f2e7759 kept the predecessor in `replaced_still_needed`.

**Cause:** `has_tenure_data` in crates/node/src/custody/retirement.rs accepts any one shard of the tenure and closed slots, so `check_caught_up` is skipped. It ignores the predecessor's own count of missing shards, which is not 0.
