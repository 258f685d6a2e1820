# A validator on a backup without a checkpoint is called whole although its sweep restored nothing

**Kind:** wrong answer, then data loss. A variant of `repair/test_live_backup_excludes_packages.py`. **Promise:** a restored validator "is whole again when `status` no longer lists it in `incomplete_validators`", and a third may be restored at a time (docs/operator-guide.md).

**Trigger:** two of six validators start on live backups that have no `state/checkpoint`, as every backup of 0.2.0, while one other validator is down. The first start after an upgrade takes the same path.

**Expected:** they stay incomplete until they have the package that was certified during the copy.

**Got:** both are whole within seconds, without its guarantee or shard. When two other disks are then replaced, as the guide permits, the package is lost for good: "2 of the 3 required shards were received".

**Repeats:** 3 of 3. In the control, both repair the shard from the same three holders.

**Cause:** `sweep_unchecked` advances `unswept_start` to the end of the step whatever the round achieved (crates/node/src/custody/checkpoint.rs:81-85, history.rs:149-152). The unswept slots still count as closed, so the absent report is an exclusion, and only `Decision::Restore` can reverse it, which needs two thirds of the validators to hold it. With fewer, the report is `Undecided`, and `Plan::new` drops it because `has_excluded` is true (admission.rs). It is neither stored nor unsure.

**Elsewhere (read, not run):** `sweep_step` also ignores the `answered_end` of `run_round`, so slots for which fewer than two thirds answered count as swept. Its sample of six can miss a difference in a large network. Seals state the exclusions of unswept slots to peers, and so count towards a withdrawal.
