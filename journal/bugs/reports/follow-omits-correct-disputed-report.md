# `follow` returns a false report of a disputed package, and omits the correct one

- **Kind:** wrong answer: a certified, correct report is skipped for good. It needs two colluding guarantors. The fix of `follow_repeats_disputed_package` caused it.
- **Promise:** `follow` returns each certified package, and of several reports omits only the false ones (docs/builder-guide.md).
- **Trigger:** two of nine validators certify two reports of a package that imports by package hash. One is correct. The other maps the parent to an invented root, and has the lower report hash. The parent expires before the follower reaches the child.

**Got:** `follow` printed only the false report, with `is_disputed`. In the control, where the parent is retained, it prints only the correct one.

**Cause:** `Selection::audit_group` (crates/client/src/follow/disputes.rs) takes any `Ok` from `audit` as proof, and rejects the other reports without auditing them. An audit with `unverified_dependencies` proves nothing.

**Elsewhere:** a mapping is also unverified if the parent's own parent has expired, or its program is unknown. Python's `_is_proven_false` never checks mappings, so it returns both reports.
