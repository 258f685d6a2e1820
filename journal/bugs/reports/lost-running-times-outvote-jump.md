# Four validators without a running time outvote two that show a jump

- **Kind:** early deletion. It takes a shared clock jump and a lost file on two thirds of the validators. The fix 17a32b3 does not cover it.
- **Promise:** without `state/running-time`, a validator "deletes nothing until more than a third have told it their time, or until it has run for a retention period" ([storage](../../../docs/storage.md)).
- **Trigger:** all clocks jump past a package's retention. Four of six validators then restart without that file, and the other two keep running.

**Got:** one or two of the four no longer serve their shard, about 50 s into a retention of 240 s.

**Repeats:** three of three runs. The control passed.

**Cause:** by the code, `adopt_retention_time` in crates/node/src/chain/retention_poll.rs counts a reply without a time as agreement. Three such replies and the validator itself are two thirds, so `confirm_upgrade` drops the mark at time zero although both stated times show the jump.
