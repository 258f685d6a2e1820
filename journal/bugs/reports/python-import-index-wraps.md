# Python's import of segment 32,768 or higher is certified as the import of another segment

- **Kind:** wrong answer. The program runs on a segment that the builder did not name.
- **Promise:** `Rejected` if "an import is beyond the exports of its root or package" (docs/builder-guide.md, "What a result means"), which python/README.md adopts.
- **Trigger:** bad input, no fault. `build_package` gets `Import(package_hash, 32_768, is_by_package=True)` for a package with two exports.

**Expected:** `RejectedError` or `ValueError`.

**Got:** a receipt that passes the default report check. Its bundle imports segment 0. An import by root becomes an import by package hash: `(package_hash, 32_769)` is certified, and `(segments_root, 32_768)` gives `OutcomeUnknownError` with `UNKNOWN_ROOT`.

**Repeats:** 2 of 2 runs. The control, with index 2, is rejected.

**Cause:** `Import.encode` (python/src/coreguard/package.py:70) combines the index with `_BY_PACKAGE_FLAG`, bit 15, without a range check. All later checks decode the encoding.

**Elsewhere:** Rust's `PackageBuilder::check_field_ranges` limits the index to 3,071.
