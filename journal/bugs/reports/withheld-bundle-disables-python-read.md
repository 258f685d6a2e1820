# An uncertified report without a readable bundle disables Python's reads by a package hash

- **Kind:** a read fails while two validators lie. The fix of `reads/test_second_report_disables_hash.py` is incomplete.
- **Promise:** reads by a package hash that has several reports use the one that refine reproduces (CHANGELOG.md).
- **Trigger:** two of nine validators certify the correct report of a `publish` package. They give the shards of a second report to R - 1 honest validators, list it over CE 225, and refuse their own shards.

**Got:** Python's `find_guarantee` raises `UnavailableError` ("3 of 9 requests succeeded, expected 4") in every run, also 40 slots after the anchor. Variants whose package had no import failed alike, in 7 of 7 runs. `fetch --package` and `submit --import-package` succeed.

**Cause:** `_find_sole_match` in python/src/coreguard/search.py needs a verdict of `is_proven_false` for every candidate, and one failed `fetch_bundle` ends the search. Rust's `resolve_dispute` accepts a report that refine reproduces and whose mappings are proven, whatever the other verdicts are.
