# A peer's fast clock cancelled a successor's tickets

An independent tester of the ticket lottery found it, with `tickets/test_fast_peer_cancels_successor_tickets.py`. The successor made no tickets and counted no failure.

**Cause.** A request can open a lottery one skew before its epoch. `Chain::get_own_index` did not cover the successor's epoch yet, so `Session::prepare` returned.

**Fix.** `Session::prepare` takes the index from the lottery's own rosters.

**Test.** `successor_makes_tickets_in_a_lottery_that_a_peer_opens_early`.

**Cost.** None.
