# Validators that lose both time files after a clock jump delete retained data

**Promise:** Certified data can be rebuilt throughout retention (BRIEF-2). Without `state/running-time`, a validator "deletes nothing until more than a third have told it their time" (docs/storage.md).

**Trigger:** After a shared clock jump, all six validators restart without `state/running-time` and `state/time-floor`.

**Got:** None serves its shard 25 s later, and `fetch` says "has expired", about 60 s into 240 s of retention. 3 of 3 runs. If four lose the files, one validator lacks its shard by then. If they keep the floor, `fetch` succeeds.

**Cause:** `RetentionClock::load` (crates/node/src/chain/retention.rs) takes a missing floor for a directory of 0.1.0, whatever other files of this release it has. Two thirds of those then call `confirm_upgrade`.
