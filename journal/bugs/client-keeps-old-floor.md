# A client kept a floor that the network had lost

An independent tester of the known issues found it, with `known/client_keeps_old_floor`. After an outage, a running gateway failed every put and blamed its correct clock.

**Cause.** A client only ever raised its floor.

**Fix.** Both clients lower it if the times of two thirds are behind. Comparing floors was rejected, because they are stale after a start.

**Test.** `client_gives_up_its_floor_after_an_outage_has_removed_the_offset`, and Python's `test_floor_that_the_network_has_lost_is_given_up`.
