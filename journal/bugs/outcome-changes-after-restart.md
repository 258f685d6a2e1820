# A delivered ticket became `SenderDown` after a restart

An independent tester of the ticket lottery found it, with `tickets/test_outcome_changes_after_restart.py`. The write of the outcome failed with ENOSPC.

**Cause.** The failed write was never repeated.

**Fix.** It is repeated in every slot until it succeeds or the lottery expires. The log's space is also reserved (`bugs/full-disk-fails-tickets.md`), so a full disk rarely fails it.

**Test.** `outcome_that_could_not_be_stored_at_first_survives_a_restart`.

**Cost.** None.

**What remains.** A sender whose disk fails every write from the decision until its restart has no record, and reports `SenderDown`, whose text now says so. Withholding the outcome until it is durable would leave a sender with a broken disk without any.
