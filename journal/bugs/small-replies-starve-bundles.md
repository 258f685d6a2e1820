# Small replies stopped all receipts

An independent tester of the transport found it, with `transport/test_small_replies_starve_bundles.py`. Readers of 2.7 KB replies stopped receipts, also for 30 s after they had left.

**Cause.** Small writes bypassed the scheduler without limit, and the pacer's debt had no bound.

**Fix.** Reads, background traffic and clients bypass with at most a quarter of the uplink. The debt stops growing at 1 s.

**Test.** `small_replies_that_fill_the_uplink_do_not_starve_a_higher_class`.

**Cost and limits.** Beyond that quarter, small replies wait for higher classes.
