# A predecessor without its volume is released while its successor is unsure of a certified report

- **Kind:** a release while certified data depends on the predecessor. It takes three faulty assurers of six, counting the predecessor. The [earlier fix](../predecessor-without-volume-released.md) does not cover it.
- **Promise:** stopping a validator in `replaced_may_stop` loses nothing (OPS-4).
- **Trigger:** five validators certify a package. One is replaced, and restarts without its volume. When its successor starts, a second holder is down, and a third serves no valid seal.

**Got:** the predecessor is in `replaced_may_stop` while its successor is in `incomplete_validators`. After it stops, `fetch --from-shards` does not end within 20 s. With the predecessor back on its volume, and the other two still down, it succeeds.

**Repeats:** two of two runs. The control passed.

**Cause:** `check_caught_up` in crates/node/src/custody/retirement.rs accepts a synced successor whose `missing_shard_count` is 0. With two `Held` statements the report is unsure and not stored, so its shard does not count as missing.
