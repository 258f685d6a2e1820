# After the repair of different records, validators withdraw and deny certified packages

**Promise.** A client never calls a retained, certified package unknown, and `list` has each one, if at most a third of the validators have lost their data (`docs/guarantees.md`).

**Trigger.** Three of six validators hold a different record, and one of the kept side is down. A builder sends each package to the RPC of a validator on each side, and gets receipts that verify offline. The operator follows "Different records". The two assurers of the kept side then return to an older backup, and the sixth validator starts with them. Nobody lies.

**Seen.** In three of four runs, `list` succeeded and omitted all 12 to 15 certified packages. `fetch --package` said "it was never guaranteed, or its retention has ended", RPC said `unknown`, and `incomplete_validators` was empty. `fetch --receipt` still worked. In the fourth run, listings and lookups failed without a denial. If the builder submits after the repair, the same faults pass.

With empty disks instead of backups, the kept side was incomplete and lookups failed after 60 slots, in three of three runs. After 180 slots, one of two further runs showed the denial, and the other still failed.

**Cause, from reading.** Both sides sign the same report, and the dropped side stores only its own guarantee. `withdraw_invalid` in `crates/node/src/custody/revalidation.rs` assumes that more than a third cannot lack a certified report, and that some holder has a valid guarantee. But the validators that never assured and those that lost their data add up to more than a third, and the remaining R holders can all have an invalid copy. `restoration` needs a quorum of shards, so it cannot reverse the withdrawal.
