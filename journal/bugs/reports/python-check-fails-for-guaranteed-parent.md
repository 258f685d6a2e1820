# Python withholds an importer's receipt while its parent is still being scattered

- **Kind:** a submission fails although its package is certified.
- **Promise:** an unknown outcome "comes at once when waiting would not help", and an import may name "the hash of a package that is already guaranteed" (docs/builder-guide.md, python/README.md).
- **Trigger:** twelve validators have uplinks of 25 Mbit/s. A builder sends 12 MB, and a small importer after `on_guarantee`. The parent is certified about 10 s after the importer.

**Expected:** the receipt, within `timeout_secs` of 90.

**Got:** `OutcomeUnknownError` for 5 of 6 importers: "it is certified, but its report was not checked: ... package 0x... is unknown". In a timed run, it came within 3 s.

**Repeats:** 2 of 2 runs. The control, whose importer waits for the parent's receipt, has none.

**Cause:** `ReportChecker._check_receipt` (python/src/coreguard/check.py) calls `_compute_from_bundle` once, and ends on any error of its lookups. Rust's `find_fault` retries until the timeout.
