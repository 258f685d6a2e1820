# A sender that restarted on an empty disk during a partition had no outcomes

An independent tester of the ticket lottery found it, with `tickets/test_refilled_sender_loses_outcome.py`. The tickets were in no pool, and `tickets --key` listed none.

**Cause.** Unrecorded attempts were failed only if the process had started after the on-time limit. One that started before it, but had its clock confirmed or its proofs ready only after it, counted them as never submitted.

**Fix.** Each attempt that is unrecorded and too late becomes `SenderDown`, if the process started after the lottery's earliest proving time. Only then can an earlier process have submitted it.

**Test.** `isolated_sender_that_lost_its_disk_before_the_on_time_limit_reports_its_ticket_as_failed`.

**Cost.** None.

**What remains.** The outcome appears when peers confirm the clock, so after the partition. Deciding by an unconfirmed clock would durably fail the tickets of a future lottery (`bugs/fast-clock-at-start-stops-tickets.md`).
