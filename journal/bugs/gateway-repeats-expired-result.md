# After its clock was set back, a gateway confirmed a put from the result of an expired package

An independent tester of consumers found it with `gateway/test_gateway_repeats_expired_result.py`. The clock was set back by an hour during a signing window. A later put of that input got 200, and a get right after it 404.

**Cause.** The gateway kept a result until the signing window ended by its wall clock alone. It kept the package of a failed put in the same way, so a much later retry could submit that package again, and get the rest of its retention only.

**Fix.** The monotonic clock limits both. A result is kept at most for the slots from its guarantee to the end of the window, counted from the receipt. A failed put's package is kept at most for a window and a slot. With a correct clock, neither limit is reached.

With only that change, the script's second put got 503. The slow clock anchored its package before retention, so its outcome was unknown. The gateway now anchors such an input again, which is safe because all its packages have one commitment. `Client::submit_work` itself still returns that error once, since other callers may not tolerate a second package.

**Tests.** `clock_that_is_set_back_does_not_prolong_a_result`, `clock_that_is_set_back_does_not_resume_an_old_package` and `clock_that_is_set_back_beyond_retention_does_not_fail_a_put`. They are unit tests of the three rules, and only the script runs a gateway with such a clock.

**Cost and limit.** It costs nothing. While the clock is behind, a result can outlast its window by a slot and the time of its certification, and a failed put's package by a window and that put's duration. A repeated put in that time gets a retention that is shorter by as much.
