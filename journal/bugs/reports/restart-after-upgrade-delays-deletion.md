# A restart just after an upgrade of all validators delays deletion

**Kind:** disk use. **Promise:** After a shared outage, deletion is late only "by that long" (docs/storage.md).

**Trigger:** All six validators are upgraded from 5c6e8ca at once, and restart three slots later. No file is lost.

**Got:** With 100 slots of retention and about 8 of downtime, all six serve a shard 170 slots after its anchor, in 3 of 3 runs. Without the restart none does (2 of 2). `journal/bugs/lost-running-times-outvote-jump.md` predicts a delay of one retention period, but neither the README nor the changelog lists it.

**Cause:** The first run rewrites `state/time-floor`, the only evidence of the upgrade, while `save_running_time` saves nothing until the upgrade is confirmed. `RetentionClock::load` (crates/node/src/chain/retention.rs) then takes the running time as lost.
