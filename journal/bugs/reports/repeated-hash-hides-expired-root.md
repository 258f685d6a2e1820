# A report that repeats a parent's hash fails the checks of its importer, once the parent has expired

**Kind:** broken promise. The fix of `imports/test_resume_after_parent_expired.py` does not hold. **Promise:** if two guarantors sign reports that repeat a certified package's hash, reads, imports and audits give the same result (docs/guarantees.md, "What is trusted"). A resubmission returns the receipt throughout retention (docs/builder-guide.md).

**Trigger:** two guarantors of core 0 distribute a report with the hash of a certified package of core 1, and another segments root. An honest package imports from that hash. The parent and the forged report then expire, while the importer is retained.

**Expected:** what happens before that expiry: `audit` succeeds, and a resubmission returns the receipt.

**Got:** `audit` exits with 1 as incomplete, and Python's `submit_package` raises `OutcomeUnknownError`. All nine validators are up and have their roots.

**Repeats:** 2 of 2. The control, without the forged report, passes.

**Cause:** that of `expired_forgery_validates_import`. CE 253 returns both roots, since nothing compares a report with its package, and both clients ignore a reply with two roots.
