# `network peers` printed dead addresses

An independent tester of the operator's tools found it, with `addresses/test_peers_prints_dead_addresses.py`. The published lines of moved validators reached nobody.

**Cause.** It printed the schedule's address, and so did the `replaced_` lists of `status`.

**Fix.** They print the address of the connection that answered.

**Test.** `status_reaches_a_moved_validator_whose_old_address_has_another_key`.

**Cost and limits.** None.
