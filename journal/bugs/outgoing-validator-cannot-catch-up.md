# A validator that was about to be replaced could not fetch tickets

An independent tester of the ticket lottery found it, with `tickets/test_outgoing_validator_cannot_catch_up.py`. After a disk loss, it lacked all tickets that counted as delivered to it.

**Cause.** CE 223 served only members of the next epoch, and all limits were by member index.

**Fix.** Recipients that are not members have participant indices from V on, with limits of their own. They are served, and are also asked for their pools.

**Test.** `outgoing_validator_fetches_the_tickets_that_it_lost`.

**Cost.** None.
