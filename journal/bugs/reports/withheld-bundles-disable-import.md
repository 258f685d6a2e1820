# Uncertified reports without readable bundles disable imports by a package hash

- **Kind:** an importer expires without a receipt while two validators lie. The fix of `reads/test_second_report_disables_hash.py` is incomplete.
- **Promise:** imports by a package hash that has several reports use the one that refine reproduces (CHANGELOG.md).
- **Trigger:** slots last 1 s. Two of nine validators certify the correct report of a package with one parent. They sign 24 reports with distinct false mappings, give their shards to R - 1 honest validators, list them over CE 225, and do not answer CE 138.

**Got:** 40 slots later, `submit --import-package` ends with "expired without a receipt", in 2 of 2 runs. With one false report, it gets a receipt.

**Cause:** if the correct report has a mapping, `resolve_dispute` in crates/recovery/src/disputes.rs checks every candidate in turn before it tries `prove_mappings`. Each failed fetch takes about 2 s, and its unknown verdict is not cached, so every attempt outlasts the signing window. By that figure, 6 s slots need about 36 reports.

**Elsewhere:** by the code, reads have the same delay, and each fetch holds the lock of `Verdicts`, which delays other disputes.
