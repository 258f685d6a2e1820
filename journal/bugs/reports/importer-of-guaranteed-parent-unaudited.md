# `follow --audit` gives no verdict on an importer whose parent is still being scattered

- **Kind:** a valid package stays unaudited, since the cursor passes it.
- **Promise:** `follow --audit` audits each package, and an import may name "the hash of a package that is already guaranteed" (docs/cli.md, docs/builder-guide.md). It has the effect of `imports/test_short_outage_skips_audit.py`, without an outage.
- **Trigger:** twelve validators have uplinks of 25 Mbit/s. A builder sends 12 MB, and a small importer once that is guaranteed. The parent is certified about 10 s after the importer.

**Expected:** `is_valid` true, which `audit` gives afterwards.

**Got:** `is_valid` `null` for 5 of 6 importers. With six validators and 100 Mbit/s, all were valid.

**Repeats:** 2 of 2 runs. The control, whose importer waits for the parent's receipt, has none.

**Cause:** validators deny a parent until their shard has arrived. `audit_dependencies` (crates/client/src/audit.rs) counts it as unverified, and `describe_package` (crates/cli/src/commands/follow.rs) takes that as final, although the parent's slot is not settled.
