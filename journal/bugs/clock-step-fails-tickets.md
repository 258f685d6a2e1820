# A brief clock step failed tickets that every validator pooled

An independent tester of the ticket lottery found it, with `tickets/test_clock_step_fails_tickets.py`. A sender's clock was 25 s ahead for 3 s, and it reported `NoQuorum`.

**Cause.** The sender decided by the unconfirmed clock.

**Fix.** The lottery follows `ClockAgreement::get_steady_time`: while the clock differs from the last reading that peers agreed with, that reading advances by the monotonic clock. Senders, proxies, catch-up and the admission of requests all use it.

**Test.** `clock_step_in_the_window_does_not_fail_a_ticket`.

**Cost.** After a start, supervision and forwarding wait for the first agreement, at least 300 ms. If too few peers answer to confirm or distrust the clock, they use it after 10 s.

**Failed attempts.** Waiting for the first agreement without a limit left a sender in a minority without an outcome, which `sender_in_a_minority_is_told_of_the_failure` showed.
