# An invented import becomes valid once the forged report of its parent has expired

**Kind:** wrong answer, caused by the fix of `imports/test_resume_after_parent_expired.py`. **Promise:** if two guarantors sign a false mapping or an import that was never guaranteed, `audit` fails and the builder gets no receipt. A report for the hash of another core's package counts as unknown (docs/guarantees.md, "What is trusted").

**Trigger:** two guarantors of core 0 distribute a report with the hash of an unsubmitted package of core 1, and an export of their choice. Later in its retention they sign a package that imports from that hash. The forged report then expires, while the importer is retained.

**Expected:** what happens before that expiry: `audit` exits with 1, and the builder's outcome is unknown.

**Got:** `audit` exits with 0 and `is_valid: true`. Python's `submit_package` passes its report check and returns the receipt.

**Repeats:** 2 of 2. The control, in which the forged report is still retained, passes.

**Cause:** a retained report counts for a package hash only if it matches the package itself (docs/protocol.md, "Repeated keys"). An expired one needs no match. `Catalog::find_expired_roots` (crates/node/src/custody/catalog.rs) and `ExpiredRoots::save_section` (crates/store/src/index/expired_roots.rs) take the hash that any report with a shard states. `fetch_expired_roots` (crates/client/src/expired_roots.rs) and Python's `fetch_expired_root` accept that root. This also reopens `imports/test_audit_accepts_invented_import.py`.
