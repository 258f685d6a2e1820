# An authority that starts in an outage returns a validator to its first address

**Kind:** signed records with a dead address, which the name never corrects. **Promise:** "A DNS name in the desired state no longer changes a validator's IP version" (CHANGELOG.md), and the authority "can be moved with only its key and that file" (docs/operator-guide.md).

**Trigger:** validator 5 has changed its IP version as documented: a literal address for one record, and then its name. Later, the authority starts without a records file while no quorum answers. The validators return within that epoch, and a record is due.

**Expected:** new records keep 127.0.0.1.

**Got:** they have the IPv6 address and port of `network.json`. With the name in the file, `--dry-run` then shows no change, since a name cannot change the version back.

**Repeats:** 2 of 2. The control, whose authority starts after the validators, passes.

**Cause:** `Loader::load_text` (crates/client/src/authority/loader.rs) needs a quorum only if a lookup has failed. The check of the IP version comes later, in `apply_lookups`, and so compares with the first record and falls back to its address. That target stays until the next epoch.

**Elsewhere (read, not run):** a name with both versions also gets the first record's version. `has_removals` compares with the first record too, so an open writer's prefix can then revoke later rollups.
