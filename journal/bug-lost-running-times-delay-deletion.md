# Lost running times delay deletion without a clock jump (open)

An independent tester of the last fixes found it with `verdicts/lost_running_times_delay_deletion`, which is the expected failure. Its report has the trigger and the runs.

**Cause.** Since 7b63aa0, `RetentionClock::load` (crates/node/src/chain/retention.rs) does not set `may_be_upgraded` for them. The two peers that have a time are fewer than `confirmation_threshold`, although all six agree.

That change stays, because without it such validators deleted retained shards. No fix has been tried.
