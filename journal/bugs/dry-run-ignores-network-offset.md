# With a time offset, the authority's dry run blamed a correct clock

Found by an independent tester of restores, with `authority/test_dry_run_ignores_network_offset.py`. `network authority --dry-run` failed where `--once` succeeded.

**Cause.** `Planner::preview_changes` compared clocks without first following the network's time.

**Fix.** It calls `sync_clock_with_answers`, as the authority does. That costs one round trip.

**Test.** `dry_run_follows_the_network_time`, which fails without the fix.
