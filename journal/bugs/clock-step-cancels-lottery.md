# A brief clock step cancelled a validator's part in the next lottery

An independent tester of the ticket lottery found it, with `tickets/test_clock_step_cancels_lottery.py`. After a step of 45 s for 4 s in the epoch before, it made no tickets and fetched none.

**Cause.** The step opened the next lottery and passed its deadlines. Generation, catch-up and forwarding run once per lottery.

**Fix.** The lottery follows `ClockAgreement::get_steady_time`: while the clock differs from the last reading that peers agreed with, that reading advances by the monotonic clock.

**Test.** `clock_step_before_a_lottery_cancels_neither_generation_nor_catch_up`.

**Cost.** None beyond that in `bugs/clock-step-fails-tickets.md`.
