# A new Python follower expired before its first package

An independent tester of long runs found it, with `follow/test_long_history_expires_new_python_follower.py`. With 100 ms slots and 3,000 retained packages, every new follower raised `ExpiredCursorError`.

**Cause.** A new cursor required the slots that expire 8 slots after its first pass began, and verifying the first page took longer.

**Fix.** Those 8 slots start when the first batch is listed.

**Test.** `test_new_cursor_does_not_expire_during_its_first_listing`.

**Cost and limits.** One more poll of the floors at the start. Rust is unchanged: it returns its first poll's packages, and moves the boundary past them, before it checks expiry again.
