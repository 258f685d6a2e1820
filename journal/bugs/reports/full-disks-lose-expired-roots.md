# A full disk loses the roots of the packages that it deletes

**Kind:** lost evidence. **Promise:** a retained package can be audited, and a repeated submission returns its receipt.

**Trigger:** the disks of three of six validators are full while the parent of a retained package is deleted.

**Expected:** `audit` succeeds once the disks have room.

**Got:** three validators have the root. `audit` exits with 1, and Python's repeated submission raises `OutcomeUnknownError`.

**Repeats:** 1 of 1 confirming runs. The control passes.

**Cause:** `ExpiredRoots::save_expiring` fails, the section is deleted regardless, and nothing tries again.
