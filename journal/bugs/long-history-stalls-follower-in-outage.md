# With a third down, a Rust follower waits after about 4,096 packages

An independent tester of the clients and connectors found it, with `follow/test_long_history_stalls_follower_in_outage.py`, which is its expected failure. Nothing is skipped. In that outage, 5c6e8ca returns no package at all.

**Cause.** Without a quorum the boundary stays, so each returned package enlarges the cursor, which is saved after every line. `MAX_UNCONFIRMED_FINISHED_COUNT` bounds that size. See `bugs/follow-stops-with-third-down.md`.

No fix was tried. Removing the bound would make the saved bytes quadratic in the packages.

**Since the ledger.** Clients read its events in place of seals, and the test passes. See `../ledger-clients.md`.
