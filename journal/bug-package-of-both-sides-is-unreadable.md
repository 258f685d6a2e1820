# After a repaired split, one stopped validator fails reads by hash (open)

An independent tester of the fixes for repairs found it with `withdrawals/package_of_both_sides_is_unreadable`, which is the expected failure. Reads by receipt work. At 817f829 the script showed the bug in four of five runs.

**Cause, from reading.** Both sides of a split can sign one report. The dropped side keeps its own guarantee, which no longer verifies, so its replies to lookups count as no answer. A refill has no valid guarantee to copy if the kept side's holders lose theirs.

No fix has been tried. The store would have to replace a guarantee with another of the same report.
