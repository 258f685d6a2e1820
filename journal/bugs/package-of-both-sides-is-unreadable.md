# After a repaired split, one stopped validator failed reads by hash

An independent tester of the fixes for repairs found it with `schedule/test_package_of_both_sides_is_unreadable.py`. Reads by receipt worked. `schedule/test_certified_package_is_withdrawn.py` showed the same cause after two validators returned to backups.

**Cause.** Both sides of a split can sign one report. The dropped side kept its own guarantee, which no longer verified. Its replies to lookups counted as no answer unless a valid reply had preceded them, and a refill had no valid guarantee to copy if the kept side's holders lost theirs.

**Fix.** Each process verifies the guarantees that earlier ones stored, newest first. For an invalid one it asks up to eight random peers for a guarantee of the same report, and verifies that. `Store::replace_entries` then appends a copy of the record and its shard with the new guarantee. The newest record has always superseded the others, so no format changes, and directories that an earlier release repaired are corrected too.

A report is retried, at most eight round intervals apart, until it has both a valid guarantee and its shard. A shard repair in progress would otherwise store the old guarantee again.

**Why liars gain nothing.** The replacement has the same report hash, and so the same keys, shard and anchor slot. No report is added, withdrawn or deleted, and no seal or vote changes. A guarantee that verifies is never replaced, so a process rewrites a record about once. A liar can only withhold its copy, and delay one batch by the 5 s timeout.

A validator that follows a false record can replace a true guarantee by a false one. It already counts among the faulty third, and the restart that corrects its record reverses the replacement.

**Cost.** After each start, a validator reads and verifies up to 256 guarantees per slot, or one anchor slot's if that has more, until it has covered its store. It does not pause after a page with an invalid one. Each replaced shard takes its disk space twice until it expires. Reports without any valid guarantee are requested until they expire or are withdrawn.

**Rejected, not built.** A stored hash of the schedule would save the scan, but directories that were repaired earlier lack it. A sample per epoch misses reports, because a dropped record's signers are often assigned by the kept one too.

**Tests.** These fail without the fix: `package_of_both_sides_is_read_with_a_third_down`, `package_of_both_sides_is_refilled_from_the_dropped_side` and `invalid_guarantee_is_kept_until_an_honest_holder_returns`. The script passed in seven of seven runs and with `--control`, and showed the bug in three of four runs without the fix. No test covers the concurrent shard repair.

**Limits.**

- The dropped side still counts as down for a report until it has fetched the copy, which takes a few slots. If every valid copy is lost before then, the report has [the open bug](repaired-split-stops-listing.md) of those that only the dropped side signed.
- At full load the scan covers about one anchor slot per slot. It reaches a split that ended a day before the start after about a day.
- A relocation that copies a record during its replacement can restore the old guarantee until the next start.
