# Two reports of an invalid package end every Python follower of a core

- **Kind:** a follower cannot pass the slot, so it gets no later package.
- **Promise:** followers omit the false reports of a disputed package (CHANGELOG.md), and Python's raises only `ExpiredCursorError` (python/src/coreguard/follower.py).
- **Trigger:** two of nine validators make a `publish` package with their own key and an accumulate gas of 10,000,001. They certify two reports of it, which are within the limits.

**Got:** in 2 of 2 runs, `anext` raised `InvalidDataError: accumulate gas is 10000001, expected 0 to 10000000`. `follow` continued. With a gas of 10,000,000, Python omits both reports and continues too.

**Cause:** `check_reproduced` in python/src/coreguard/refutation.py refines a package without checking its limits, and `compute_report` decodes its own result. `_run_passes` catches only `UnavailableError`.

**Elsewhere, by the code:** `_resolve_dispute` in search.py calls the same function. A package without items fails alike, and 16 items with an export count of 65,535 make `compute_report` join 4.3 GB of zeros before it fails.
