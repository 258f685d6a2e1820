# After a restart on a full disk, a sender showed no pool and no outcome

An independent tester of the ticket lottery found it, with `tickets/test_restart_on_full_disk_hides_tickets.py`. `tickets` failed with reason 39.

**Cause.** Opening a log rewrites it, and the lottery could not open without its log. That also kept old pools from expiring.

**Fix.** If the rewrite fails, the pool is only read. Each commit and each slot tries to open the log. Until then the validator acknowledges nothing, because what it has read may not be durable.

**Test.** `sender_that_restarts_on_a_full_disk_shows_its_pool_and_outcome`.

**Cost.** None.
