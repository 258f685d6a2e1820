# The authority kept a time offset that an outage had ended

An independent tester of maintenance found it, with `authority/test_authority_keeps_ended_offset.py`. After an outage of all validators, a running authority blamed its correct clock and signed nothing, so the schedule ended.

**Cause.** `sync_clock` only raises a client's floor. Only submissions lowered it (`bugs/client-keeps-old-floor.md`).

**Fix.** If the authority has an offset, and the median time of a quorum is behind it, it calls `confirm_clock_offset` before it compares the clocks. The dry run shares that code.

**Why liars gain nothing.** The floor is lowered only to a time that two thirds of the validators are at or behind, and never below the wall clock. The check against the median still follows, and an earlier time makes no record due sooner.

**Cost.** One more request to each validator, in a round in which the median is behind. The authority's reported offset stays old until its next record is due.

**Test.** `running_authority_signs_after_an_outage_has_removed_the_offset`.
