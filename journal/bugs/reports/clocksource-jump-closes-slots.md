# A clocksource jump closes future slots, so the validator is whole without their packages

**Kind:** wrong answer. A variant of `field/clocksource_jump_deletes_shards`. **Promise:** zero `unsynced_slots` and `missing_shards` means whole (docs/monitoring.md), and a minority's wrong clock closes nothing (crates/node/src/custody/seals.rs).

**Trigger:** wall and monotonic clocks of two of six validators jump by more than retention. One is stopped, a package is certified, and it restarts with a correct clock. About 4 of 10 such jumps are followed by a round before peers are compared, so the script repeats the jump until `state/closed-slots` shows one.

**Expected:** the validator is incomplete until it has the package.

**Got:** it is whole at once, states an exclusion of the package, and still lacks its shard 30 slots later. Only the cyclic sweep can find that, which takes 9 days at 1,023 validators.

**Repeats:** 2 of 2. The control, with a jump of half of retention, has the shard.

**Cause:** `Plan::apply` durably raises `closed_end` to `get_expired_anchor_end()`, even if no peer answered (crates/node/src/custody/admission.rs:172, 210). That time is extrapolated by the monotonic clock. `is_ahead_of_network` reopens the slots only while `closed_end` is still in the future, so the script's jump exceeds retention by less than the downtime. After a longer jump, the validator is wrongly whole until its first round (seen once).

**Elsewhere (read, not run):** the same call drops every withdrawn and unsure report, for any jump beyond retention, and reopening does not bring those back. `get_first_open_anchor` and CE 235 (crates/node/src/reads/handover.rs:63) use the same time, so a successor may confirm a handover of shards that it lacks.
