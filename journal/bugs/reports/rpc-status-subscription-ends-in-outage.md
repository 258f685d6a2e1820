# A status subscription ends after one failed lookup

- **Kind:** broken promise. The subscriber gets an error and no outcome.
- **Promise:** `coreguard_subscribePackageStatus` sends "the status, then each change, up to `available` or `failed`" (docs/rpc.md).
- **Trigger:** three of six validators are killed while a subscriber on another one waits for a package that was not submitted there.

**Expected:** the subscription continues, as `coreguard_subscribePackages` does.

**Got:** an error notification, "too few validators answered the lookup", which ends it.

**Repeats:** 2 of 2 runs. The control, with two validators killed, has no error.

**Cause:** `follow_package` propagates the error of `fetch_package_state` (crates/rpc/src/methods.rs:229), although it retries after a failure of `collect_receipt`.

**Elsewhere:** none found.
