# Followers return a package hash twice if the forged report has a later anchor

- **Kind:** wrong answer. It needs two colluding guarantors. The fix of `follow_repeats_disputed_package` left this case.
- **Promise:** `follow` returns each certified package once, if at most a third of the validators lie (docs/guarantees.md).
- **Trigger:** a package is certified. In a later rotation, two of nine validators certify a report with its hash, a new anchor slot and other exports.

**Got:** `follow` and Python each returned the hash twice, without `is_disputed`. In the control, without the forgery, each returns it once.

**Cause:** `ReturnedPackages` (crates/client/src/follow/disputes.rs, python/src/coreguard/disputes.py) compares hashes only within one anchor slot. Nothing checks that a report belongs to its package, as a lookup by hash does.
