# A parent's package was stored again for each child

An independent tester of the custody and audit fixes found it, with `imports/test_parent_stored_once_per_child.py`. A parent of 150 KB with 31 children took 6.4 MB. The fix in `bugs/expired-parents-unverified.md` had caused it.

**Cause.** A copy was deleted with the records of the slot in which it was written, so each child of a later slot needed a new copy.

**Fix.** A copy stays for one more retention period, as the expired roots do. Every child is anchored within its parent's retention, so the first copy serves them all. A fetch also checks again for a copy before it adds one.

**Rejected.** A small row per child, and a new copy only when the old file is due for removal, would free a parent with its last child. But that removal would need free space.

**Test.** `parent_is_stored_once_for_all_its_children_and_then_removed`.

**Cost.** A parent with one child stays for two retention periods instead of one, which doubles these files for a plain chain. They hold no extrinsics or segments.
