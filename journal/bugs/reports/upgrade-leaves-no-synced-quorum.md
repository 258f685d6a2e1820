# The documented rolling upgrade from 0.2.0 leaves no synced quorum, and gateways are not ready

**Kind:** outage, caused by the fix of `repair/test_live_backup_excludes_packages.py`. **Promise:** each batch of a rolling upgrade restarts without breaking the quorum (docs/operator-guide.md, "Rolling upgrade").

**Trigger:** the guide's steps on a network with 403,000 slots of history. They wait for `/ready`, `unreachable_validators` and `syncing_validators`, but not for `incomplete_validators`.

**Expected:** the gateway stays ready, as in a rolling restart.

**Got:** from the second or third validator on, its `/ready` is 503: "3 validators answered, but the quorum is 5". A load balancer then removes every gateway. Puts that reach one still succeed.

**Repeats:** once with the binary of 5c6e8ca, and in each completed run of the script, which deletes `state/checkpoint` instead. The control had no failure.

**Cause:** without a checkpoint, `publish_progress` reports `unswept_start` as the settled end (crates/node/src/custody/history.rs:110-112), so the validator answers `NotSynced` for every absent key until its sweep ends. That takes about 10 s for 99 empty steps. At 1,023 validators it has 1,050 steps, of up to 131,072 reports each. The changelog mentions the sweep, but no step waits for it.

**Elsewhere (read, not run):** for the same time, no lookup can end in "unknown" or 404, and a listing of old slots lacks its two thirds.
