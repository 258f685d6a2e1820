# A restart let a parent's root expire before its second child

An independent tester of the fix in `bugs/expired-forgery-validates-import.md` found it: `imports/test_restart_shortens_matched_root.py`. The child later got no verdict from `audit`.

**Cause.** The restart lost the check that would have extended the root's life, and the search after a start skipped matched parents.

**Fix.** That search saves their roots again.

**Test.** `restart_before_the_check_for_a_second_child_keeps_the_parents_root`.

**Cost.** Each start writes 40 bytes per matched parent.

Since `bugs/expired-parents-unverified.md`, the search saves a package again only if a child outlives it.
