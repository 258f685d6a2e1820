# A follower dropped packages that expired while it waited

Found by an independent tester of the clients' recorded histories, with `history/follow_drops_waiting_packages`. While a third of the validators refilled their disks, 17 of 42 packages were skipped silently.

**Cause.** Only the cursor's boundary could expire. Undecided positions were dropped at the end of their retention.

**Fix.** An undecided position that expires gives `ExpiredCursor`, unless the last check showed that it had no certificate: two thirds lacked the shard, or, in Rust, nobody supplied a guarantee. Without that exception, one invented report would end every follower. Checks within 8 slots of the expiry do not count, since validators deny expired data. Rust logs waiting packages.

**Test.** `package_that_expires_unconfirmed_is_an_error` and `test_cursor_with_an_expired_position_expires`.

**Cost and limits.** A report that stays undecided with more than a third holding it ends followers when it expires, although it may never have been certified. So does any undecided position that expires while the follower is stopped. Starting without the cursor would then repeat every retained package, so the error carries `next_cursor`, which lacks only the expired reports. The follower does not take it by itself, since a package may be lost.
