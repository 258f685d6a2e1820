# Tickets counted as delivered although a reachable validator lacked them

An independent tester of the ticket lottery found it, with `tickets/test_delivered_omits_reachable_validator.py`. A validator returned with a full disk at 98% of the window, and all senders reported `Delivered`.

**Cause.** Senders decided at 98%, but reachability is defined up to 100%.

**Fix.** Known failures are still reported at 98%. A ticket with missing validators becomes `Delivered` only after the window, once a proxy has answered a poll that was sent after its end. Proxies keep their duties for that poll. Without such an answer the ticket is `Unconfirmed`.

**Test.** `validator_that_returns_at_the_end_of_the_window_is_not_listed_as_unreachable` and `missing_validators_are_unconfirmed_without_a_report_on_the_whole_window`.

**Cost.** An outcome with missing validators follows the half-lottery point, usually by one round trip and at most by `Timing::request_timeout`. The simulation tests, the testbed and the black-box check required every outcome before that point, which cannot hold together with the definition. They now allow the later deadline only for tickets that a quorum, but not every validator, has acknowledged.

**Failed attempts.** None. Ending the definition at 98% would have weakened the promise.
