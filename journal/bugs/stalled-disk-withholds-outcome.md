# A stalled disk withheld a ticket's outcome

An independent tester of the ticket lottery found it, with `tickets/test_stalled_disk_withholds_outcome.py`. Both tickets were `pending` 15 slots after the window.

**Cause.** `publish_outcome` waited for its write without a timeout.

**Fix.** The write is a task of its own. The outcome waits for it until a hundredth of the window after the decision time or after the outcome, whichever is later, and never beyond `outcome_deadline`.

**Test.** `sender_whose_disk_stalls_is_told_before_the_half_lottery_point`.

**Cost.** A sender that crashes before such a late write completes reports `SenderDown` after its restart, as after a failed write (`bugs/outcome-changes-after-restart.md`).

**What remains.** From the code, not reproduced: if the stall lasts into the next epoch, opening that lottery blocks while it holds `Tickets::sessions`, and so do status requests. The log and the event have given the outcome by then. A ticket whose submission is itself stalled is not listed until the stall ends.

**Failed attempts.** None.
