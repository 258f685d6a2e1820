# A short outage makes `follow --audit` pass a valid package without a verdict

- **Kind:** a missing verdict, with ordinary faults. The fix in 34cfc27 does not cover it.
- **Promise:** an import is unverified "if two thirds of the validators lack" its root (docs/guarantees.md).
- **Trigger:** three of six validators are refilled in turn after a parent's deletion. One other is down for 30 s while the follower reaches the child.

**Got:** `is_valid: null`, and the follower continues. `audit` succeeds once that validator is back. 3 of 3 runs. Without the outage, the follower gives `true`.

**Cause:** `Client::fetch_expired_roots` (crates/client/src/expired_roots.rs) reports an outage only if fewer than two thirds answer. It returns no error when the silent validators could still confirm the root, so `describe_package` does not retry.
