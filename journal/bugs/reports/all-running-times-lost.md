# Validators that all lose their running times delete overtaken data

**Promise.** Data expires when retention ends, never before.

**Trigger.** As in `clocks/test_lost_running_times_outvote_jump.py`, but all six validators lose `state/running-time`. They keep `state/time-floor`.

**Seen.** No validator serves its shard about a minute into a retention period of 240 s, in two of two runs. If they keep the file, all do.

**Cause.** `adopt_retention_time` in `crates/node/src/chain/retention_poll.rs` still counts a reply without a time as agreement with an upgrade. Six such replies are the unanimity that 10c5e72 requires, although each `state/time-floor` shows that this release ran last.
