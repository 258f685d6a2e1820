# A client with a slow clock asked replaced validators

Found by an independent tester of the clients, with `clocks/test_slow_clock_asks_replaced_validators.py`. Four of six validators had been replaced and stopped, and every read failed.

**Cause.** The client took the roster of its own clock's epoch, of which too few remained to correct that clock. Reads never tried to.

**Fix.** If one validator is ahead and too few confirm it, both clients fetch the record of the time that it claims, and follow more than a third of that roster. A failed read, a failed poll of a follower and a group that does not answer all check the clock.

**Test.** `client_with_a_slow_clock_works_after_most_validators_of_its_epoch_have_stopped` and `test_slow_clock_reads_after_most_validators_of_its_epoch_have_stopped`.

**Cost and limits.** A read that fails takes one more round trip. One validator of the old roster, or a bootstrap peer of the Rust client, must answer.
