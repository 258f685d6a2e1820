# A clocksource jump closed future slots

An independent tester of the store found it: `clocks/test_clocksource_jump_closes_slots.py`. After a jump by more than retention and a restart, a validator was whole without a package that was certified meanwhile.

**Cause.** A round durably closed every slot that had expired by the validator's confirmed time, and dropped the withdrawals in them. That time is extrapolated by the monotonic clock, which had jumped too.

**Fix.** A round expires only the slots that have also expired by the current slot that more than a third of the seals state. The first sweep skips no slot that a round has not expired.

**Test.** `slots_expire_from_the_closure_only_at_a_time_that_peers_confirm`. The simulation has one monotonic clock for all hosts, so only the script shows the whole sequence.

**Cost.** None.

**Remaining.** CE 235 takes the same time as its first anchor, so a successor in such a jump may confirm a handover of shards that it lacks. That was read and not reproduced.
