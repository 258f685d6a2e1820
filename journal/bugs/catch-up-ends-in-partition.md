# Validators in a minority partition stopped fetching missing tickets

An independent tester of the ticket lottery found it, with `tickets/test_catch_up_ends_in_partition.py`. Four of 15 lacked most tickets for good.

**Cause.** Catch-up ended after any three replies, which came from the same partition.

**Fix.** It continues with three peers per retry interval until it has merged the pools of V - quorum + 1 recipients, which include a member of every quorum. It ends at once if the pool has every possible ticket.

**Test.** `minority_completes_its_pools_after_a_partition`.

**Cost.** While some ticket does not exist, a validator sends three lists of IDs per tenth of the window until the tickets' epoch ends. By calculation, that is about 200 kB per 2 minutes and lottery at 1,023 validators. A complete pool now sends none.
