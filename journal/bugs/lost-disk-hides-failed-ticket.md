# A sender that lost its disk never learned that its ticket failed

An independent tester of the ticket lottery found it, with `tickets/test_lost_disk_hides_failed_ticket.py`. The ticket was in no pool, and had no outcome.

**Cause.** A validator that started after the on-time limit assumed that it had submitted nothing.

**Fix.** It derives the ID of each attempt that it has no record of, and stores and announces `SenderDown` for it. Finding the ticket in its own pool would not prove that every reachable validator had it in time.

**Test.** `sender_that_lost_its_disk_reports_its_ticket_as_failed`.

**Cost.** A member that starts on an empty disk reports failures for the current and the next epoch's lotteries if their on-time limits have passed, also for tickets that were delivered before the loss or never made.

**What remains.** With `is_ticket_generation_enabled = false`, a validator cannot know which attempts its operator had submitted, and reports none.
