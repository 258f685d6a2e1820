# A refilled validator was whole without a recent package

An independent tester of the clients' recorded histories found it, with `repair/test_refilled_validator_whole_too_early.py`.

**Cause.** `recent` copies a listed guarantee that may still be pushed, and leaves older ones to a round. It split the listing by the slot of the reply, but ended that round by the slot of the request. If a slot began in between, one anchor slot got neither until it closed.

**Fix.** The round ends by the slot after the comparison. A guarantee that becomes late during its copy, and is refused, now causes that round too.

**Test.** `refilled_validator_is_synced_only_once_it_has_every_recent_package` fails without the first part. The second has no test.

**Cost.** That round may cover a few more slots.
