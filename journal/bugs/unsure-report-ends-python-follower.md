# An undecided report ended a Python follower near the end of retention

An independent tester of the fix in `bugs/python-omits-expiring-package.md` found this regression, with `follow/test_unsure_report_ends_python_follower.py`. With one validator down, a follower that resumed in its last eight slots raised a false `ExpiredCursorError`.

**Cause.** Those slots needed synced pages, and one unsure report of any core makes a page unsynced.

**Fix.** A follower that requires those slots first reads their seals, as `list_packages` does. It needs synced pages only if it lacks those seals of two thirds, which costs one more poll.

**Test.** `test_follower_needs_no_synced_page_of_an_expiring_slot_with_seals`.
