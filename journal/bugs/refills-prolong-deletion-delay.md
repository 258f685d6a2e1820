# Disks that were refilled after a clock jump deleted late

An independent tester of the fix in `bugs/overtaken-data-not-copied.md` found it: `expiry/test_refills_prolong_deletion_delay.py`, with three of six disks refilled.

**Cause.** More than a third sufficed to pass the jump's offset on, but two thirds were needed to end it.

**Fix.** While its time is an adopted one, a validator keeps following more than a third.

**Test.** `refills_after_a_jump_do_not_delay_deletion`.

**Cost.** None beyond the existing polls.

**Open.** If two thirds are refilled or replaced within a retention period of the jump, too few know when the offset ends, and deletion is late by the time between the jump and the refills. CE 228 would have to carry the marks, which was not built. The expected failure is `refills_of_two_thirds_after_a_jump_do_not_delay_deletion`.
