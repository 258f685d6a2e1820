# `status` had no `fewest_holders` during an outage

An independent tester of the operator's procedures found it, with `status/test_status_omits_holders_in_outage.py`. It was `null` with three of six validators down.

**Cause.** Samples came only from synced validators, and none is synced without two thirds.

**Fix.** Any page with an entry serves, since each guarantee is verified. A failed lookup drops its sample, and no longer fails the command.

**Test.** `holders_are_counted_while_half_of_the_validators_are_down`.

**Cost and limits.** None.
