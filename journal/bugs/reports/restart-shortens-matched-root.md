# After a restart, a matched root expires before the parent's second child

**Kind:** lost evidence. **Promise:** FINAL-6, and `docs/guarantees.md`: a root is kept for as long as a package that imported it can be retained.

**Trigger:** two packages import one parent by hash, 60 slots or more apart. All validators are killed just after the second receipt, and are ready again before the parent expires.

**Got:** while the second package is retained, `audit` exits with 1 and no verdict, and Python's repeated submission raises `OutcomeUnknownError`.

**Repeats:** 3 of 3 runs. The control passes. The kill must precede the next look of `check_parents`, which is at most half a slot away.

**Cause:** a matched root lasts one retention period from its check. The restart loses the second check, and `find_unmatched_parents` in `custody/parents.rs` skips a parent that has any matched root, however soon that is removed.
