# A new Python follower with a future `from_slot` skipped expired packages

An independent tester of the clients and connectors found it by reading, and `follow/test_future_cursor_skips_packages.py` shows it. After a pause for longer than retention, Python returned the next package without an error. `follow` failed with `ExpiredCursor`.

**Cause.** A follower requires no expired slot until its first batch is listed. Before `from_slot` it lists none, so that exemption did not end.

**Fix.** The exemption ends with the first confirmed slot if `from_slot` is beyond the slots that are expiring then. From that moment the cursor has advanced, and expires as a saved copy of it would. The slot comes from a quorum's floors, so a third of liars cannot raise it.

**Test.** `test_new_cursor_with_a_future_from_slot_expires_with_that_slot`.

**Cost and limits.** If a retained `from_slot` expires during a slow first listing, the follower now raises `ExpiredCursorError`. As in Rust, a new cursor that has never reached a quorum does not expire. One that starts at the oldest retained slot stays exempt until its first batch.
