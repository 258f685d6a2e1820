# The documented rolling upgrade from 6912f48 or 0.1.0 stops at its first batch

**Kind:** a procedure that never ends, caused by the fix of `upgrade/test_upgrade_leaves_no_synced_quorum.py`. **Promise:** the rolling upgrade continues once `/ready` returns 200 (docs/operator-guide.md, step 4), also from 6912f48 and 0.1.0 (CHANGELOG.md). No step says to install 5c6e8ca first.

**Trigger:** upgrade one validator of a healthy network that has run 6912f48 or e1ce96c for about 50 slots.

**Expected:** it becomes ready.

**Got:** its `/ready` stays 503, "the validator is comparing its stored history with peers after an upgrade or a restore". That ends only if the operator ignores step 4 until two thirds are upgraded.

**Repeats:** in the script from both releases, and in six of six loaded rolling upgrades of 6 and 9 validators. The control passed. The `upgrade` profile of `checks/blackbox` misses it, because it does not wait for `/ready`.

**Cause:** `Closure::load` (crates/node/src/custody/seals.rs) takes the old `state/settled-end` as closed slots, and `Closure::recover` (checkpoint.rs) requires their sweep. `check_slots` calls `find_difference`, which fails until two thirds serve CE 214. `sweep_unchecked` returns that error before `set_check_blocked`, so `is_checking_history` stays true.
