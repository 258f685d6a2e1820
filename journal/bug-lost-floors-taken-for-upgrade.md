# Validators that lose both time files after a clock jump delete retained data (open)

An independent tester of the last fixes found it with `verdicts/lost_floors_taken_for_upgrade`, which is the expected failure. Its report has the trigger and the runs.

**Cause.** `RetentionClock::load` (crates/node/src/chain/retention.rs) takes a missing floor for a directory of 0.1.0, whatever other files of this release it has. Two thirds of those then call `confirm_upgrade`.

No fix has been tried. Another file that only later releases write could rule out 0.1.0.
