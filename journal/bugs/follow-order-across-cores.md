# An importer preceded its exporter of another core

Found by an independent tester of the CLI, with `cli/follow_order_across_cores`. One builder used two cores in one slot.

**Cause.** Imports were fetched only among packages with one authorizer hash, which covers the core.

**Fix.** They are also fetched if the slot has a package of another core.

**Test.** `importer_follows_its_exporter_of_another_core` and `test_order_holds_across_cores_after_a_failed_fetch`.

**Cost and limits.** A follower of several cores sends one more request for most importing packages.
