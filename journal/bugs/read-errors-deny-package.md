# Read errors denied certified packages

An independent tester of custody found it (`storage/test_read_errors_deny_package.py`): "never guaranteed" and an empty `list` during EIO.

**Cause:** every failed read counted as damage, and a report with a damaged head left all listings and lookups.

**Fix:** a read that fails while `identity` is unreadable too is an error, records no damage and marks the disk as failing. A report with a damaged head stays in seals and listings, and its keys get `NotSynced`. Seals come from the index, so they stay true and need not be refused.

**Test:** `read_errors_deny_no_certified_package`.

**Cost:** a second index lookup before each `Unknown`.

**What remains:** `status` fails if every validator refuses its lookups, so the script stops there.
