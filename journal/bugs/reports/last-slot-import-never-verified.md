# A package that imports from a parent's last slot is never verified

**Kind:** lost evidence. **Promise:** FINAL-6, and a package can be audited and resumed after its parents have expired.

**Trigger:** a package imports by hash, and is stored after the last look of `check_parents` before its parent expires. There is no fault.

**Got:** the package is certified and retained. `audit` exits with 1 and no verdict, and Python's repeated submission raises `OutcomeUnknownError`.

**Repeats:** 2 of 2 runs, each for the three packages that were submitted in the last fifth of the slot. The control passes.

**Cause:** `check_parent` in `custody/parents.rs` calls `fetch_package_header`, whose `check_readable` refuses a package that has expired by its slot, even while its shards are stored. CE 253 names only matched roots. Nothing delays the deletion of a parent whose check is pending either.
