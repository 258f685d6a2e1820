# Repair stopped one epoch after the schedule ended

An independent tester of the operator's tools found it (`operator/no_repair_after_schedule_end`): a lost disk regained its guarantees and no shard.

**Cause:** a validator took its index from the three adjacent epochs, so it had none once the schedule covered none of them. Also, every round then needed an answer from every validator, so one dead validator prevented even the backfill.

**Fix:** the last known epoch stands for all later ones. While the roster cannot be confirmed, a validator stores what its seals admit, but closes and withdraws nothing.

**Tests:** `ended_schedule.rs` in the simulation.

**Cost:** a retired roster of which more than a third lie can make an empty disk store reports of its own epochs.
