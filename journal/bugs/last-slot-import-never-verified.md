# An import from a parent's last slot was never verified

An independent tester of the fix in `bugs/expired-forgery-validates-import.md` found it: `imports/test_last_slot_import_never_verified.py`. The child got no verdict from `audit`, and no receipt from a repeated submission.

**Cause.** A validator refused its own fetch of a parent that had expired by its slot, and could delete the parent before the child arrived.

**Fix.** It tries the fetch regardless. Deletion waits until a child of the last slot has settled, but for no more than 1/32 of retention.

**Test.** `import_at_the_end_of_the_parents_retention_is_verified`.

**Cost.** Data is deleted that much later.
