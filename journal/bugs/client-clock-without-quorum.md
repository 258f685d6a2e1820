# A reader's clock hid retained packages

An independent tester of the known issues found it, with `clocks/test_client_clock_without_quorum.py`. With a third down and a fast local clock, reads said "expired" and listings were empty.

**Cause.** Without a quorum of floors, and after any refusal, the client believed its own clock.

**Fix.** Reads are always tried, and `Expired` needs more than a third of the floors. `find_first_retained_anchor` fails without that evidence, and so do the listings of both clients. Falling back to slot 0 was rejected, because listings would skip the seals.

**Test.** `fast_client_clock_hides_nothing_while_a_third_is_down`.
