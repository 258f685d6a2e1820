# After a clock jump in an outage, a returning quorum stops `list` for a time

An independent tester of the fix in `bugs/jump-in-outage-stops-listing.md` found it, with `listing/test_quorum_after_jump_stops_listing.py`, which is its expected failure. The code before that fix has it too. The error is explicit, and ends by itself.

**Cause, from reading.** The slots that expired undecided stay unanswered until the next pass of `copy_overtaken_reports`, whose backoff has grown during the outage.

No fix was tried. The return of a quorum could wake that pass.

**Since the ledger.** Clients read its events in place of seals, and the test passes. See `../ledger-clients.md`.
