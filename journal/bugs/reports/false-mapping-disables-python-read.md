# A false mapping still disables Python's reads by a package hash

- **Kind:** a read fails for as long as both reports are retained. The fix of `reads/test_second_report_disables_hash.py` is incomplete.
- **Promise:** reads by a package hash that has several reports use the one that refine reproduces (CHANGELOG.md). The README excepts only chains of over 8 imports and PVM programs.
- **Trigger:** a `publish` package imports one parent by hash. Two of nine validators certify its correct report, and a second one that maps the parent to a root which nobody exported.

**Got:** Python's `find_guarantee` raises `UnavailableError`, in 3 of 3 runs. `fetch --package` and `submit --import-package` succeed. Without the second report, Python does too.

**Cause:** `is_proven_false` in python/src/coreguard/refutation.py refines each report under its own mappings, so it refutes neither. `_find_sole_match` in search.py has no counterpart of Rust's `prove_mappings`.

**Elsewhere:** `select_reports` in disputes.py uses the same function, so by the code a Python follower returns both reports, with `is_disputed`.
