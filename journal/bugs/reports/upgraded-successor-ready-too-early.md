# An upgraded successor is ready while it denies its shards, so the next batch breaks the quorum

**Kind:** a brief wrong answer. **Promise:** each batch of a rolling upgrade restarts without breaking the quorum (docs/operator-guide.md), and `list` says `is_certified` if a quorum holds the shards (docs/cli.md).

**Trigger:** under 5c6e8ca, one of six validators was replaced during retention, and its predecessor was stopped once it was in `replaced_may_stop`. The operator then follows the rolling upgrade, with the clients last.

**Expected:** a package from before the replacement stays certified, because five holders are up at all times.

**Got:** the `list` of 5c6e8ca says `is_certified: false` during the two batches after the successor's. With four successors under load, it said so for all 253 packages while all six validators were ready. `fewest_holders` was 4, and `incomplete_validators` was empty.

**Repeats:** three of three runs. The control passed.

**Cause:** a directory of 5c6e8ca has no `state/inherited-exclusions`, so `find_pending_predecessor` (crates/node/src/custody/inheritance.rs) starts a takeover that ended long ago. Until four readings of the stopped predecessor have failed and `verify_held_reports` has passed all slots, `Seals::check_shards` refuses and `may_assure` is false. `check_readiness` (crates/rpc/src/monitor/readiness.rs) does not test `get_unverified_slots`.

**For a fix:** `verify_held_reports` needs the seals of a quorum, which 6912f48 and e1ce96c do not serve. Waiting for it in `/ready` would stop an upgrade from those.
