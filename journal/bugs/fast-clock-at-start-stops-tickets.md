# A start with a fast clock stopped ticket generation

An independent tester of the ticket lottery found it, with `tickets/test_fast_clock_at_start_stops_tickets.py`. After the correction, a ready validator made no tickets and counted no failure.

**Cause.** The start time came from the unconfirmed clock, and every lottery before it was skipped.

**Fix.** The node keeps its start as a monotonic instant, and derives the start time once peers have confirmed the clock.

**Test.** `validator_that_starts_with_a_fast_clock_makes_tickets_after_the_correction`.

**Cost.** A validator makes no tickets until R peers have confirmed its clock once. It is not ready during that time either.
