# Lost running times delay deletion without a clock jump (open)

An independent tester of the last fixes found it with `expiry/test_lost_running_times_delay_deletion.py`, which is the expected failure. Its report has the trigger and the runs.

**Cause.** Since 7b63aa0, `RetentionClock::load` (crates/node/src/chain/retention.rs) does not set `may_be_upgraded` for them. The two peers that have a time are fewer than `confirmation_threshold`, although all six agree.

**Why it stays.** The four have no measure of their data's age. They see the same messages if the clocks have jumped and the other two lie, which the fault model permits, and deleting then loses certified data. Both rules that let the two decide were tried, and lost shards: see `bugs/lost-running-times-outvote-jump.md`. A second copy of the file would only move the bug to the loss of both.
