# A paused follower skipped a package silently

An independent tester of the clients' recorded histories suspected it from the code. It has no script.

**Cause.** Both followers drop an expired report without an error if two thirds denied its shards at the last check, however old that check was. Repair may have certified it since.

**Fix.** A denial counts only if it is at most 16 slots and 30 s older than the expiry. Otherwise the follower gives `ExpiredCursor` with a `next_cursor`, as a restarted one does.

**Tests.** `package_that_is_certified_and_expires_during_a_pause_is_an_error` and `test_report_that_expires_long_after_its_last_denial_is_an_error`.

**Cost and limits.** The error also comes if the report was never certified. A package that is first certified within that margin of its expiry can still be missed.
