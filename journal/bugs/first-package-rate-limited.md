# With three builders on a core, a slot's first package was refused

Found by an independent tester who reproduced earlier notes, with `admission/test_first_package_rate_limited.py`.

**How it showed.** One rollup sent eight packages per slot and two others sent one. A quarter of the first packages were refused as `RateLimited`.

**Cause.** First packages joined a backlog that drains at two packages per slot for the whole core. With three builders it only grew.

**Fix.** A package with a reservation in the `ReportBudget` (`bugs/honest-group-exceeds-quota.md`) never waits for the backlog. There are four reservations per slot, which is all that the assurers' quota leaves. No admission rule can serve more builders in every slot, so the authority warns about a core that accepts more than four.

**Tests.** `first_packages_within_the_capacity_are_admitted_during_a_flood` and `core_with_more_than_four_builders_is_reported`. Two unit tests of `rate_limit.rs` asserted the old limits for first packages, 16 and eight. They now assert that a reserved package passes any backlog, also with three builders, and that one without a reservation is limited to eight.

**Cost.** Four builders can store four packages per slot on one core, where they could store two and their bursts.
