# Packages that a clock jump had overtaken were not listed

It was a known issue, left by `bugs/overtaken-data-not-copied.md`. With six processes and a jump of 12,000 slots, `list` omitted a certified package with exit status 0. RPC called it `unknown`, and its receipt was `null`.

**Cause.** A listing started at the oldest anchor that is retained by slots. The earlier objection was that validators drop their exclusions at expiry. But a listing needs none: any two thirds that are synced include an honest holder of each certified package.

**Fix.** Both clients start at the [validators' running time](status-omits-overtaken-predecessor.md), and merge CE 208 pages for the overtaken slots. A validator that has skipped such slots is not synced for clients until it has compared them. A request for all cores skips the empty slots of the jump. RPC calls an overtaken package `guaranteed`, and fails to collect its receipt instead of denying it.

**Tests.** `overtaken_package_is_listed`, `empty_disk_does_not_deny_an_overtaken_package_in_a_listing` and Python's `test_package_that_the_floors_have_overtaken_is_listed`. RPC's `overtaken_package_is_not_denied` fails without its part of the fix. The CLI's `overtaken_package_is_printed` checks `list` end to end, but also passes without the overtaken windows of `commands/list.rs`. Those are used only if the local clock calls `--from-slot` expired, and have no test.

**Cost.** A listing that starts before retention polls the running times. After a jump or an outage of the whole network, it also has packages whose `retention_end_slot` has passed, and fails while more than a third have not compared those slots. A validator that invents entries can make a listing visit every empty slot of the jump, which costs time but omits nothing.

**Limit.** A successor counts as synced once two thirds of the current validators have answered, even if predecessors are silent. Otherwise stopped, retired keys would block listings for a retention period after a long outage. So a listing can omit an overtaken package whose holders were mostly replaced and are down before their handover.
