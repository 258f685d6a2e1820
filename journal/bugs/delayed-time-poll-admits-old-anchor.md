# Slow replies let a guarantor sign an anchor from before its start

An independent tester of the signing rules found it, with `tickets/test_delayed_time_poll_admits_old_anchor.py`. On an empty disk and behind a 2 s delay, it signed the slot of its crash.

**Cause.** The first signable anchor came from a lower bound of the peers' floors, and assumed that replies take at most one skew.

**Fix.** It also respects the upper bound, which counts from the instant of the request.

**Test.** `slow_replies_do_not_hide_that_the_floors_are_ahead`.

**Cost.** If requests take over 500 ms to arrive, signing starts later by the excess.
