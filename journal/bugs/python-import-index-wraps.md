# Python certified the import of another segment

Found by an independent tester of the clients, with `imports/test_python_import_index_wraps.py`.

**How it showed.** An import of segment 32,768 was certified as one of segment 0.

**Cause.** The index was combined with the flag in bit 15 without a range check. The Rust builder has that check.

**Fix.** `Import.encode` raises `ValueError` for an index that the field cannot hold.

**Test.** `test_import_index_does_not_overflow_into_its_flag`.

**Cost.** None.
