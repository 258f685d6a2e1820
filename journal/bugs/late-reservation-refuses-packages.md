# The late reservation shortened a burst, and missed a single late package

An independent tester of the custody and audit fixes found both in the fix of `bugs/late-package-rate-limited.md`.

## `admission/test_burst_of_four_refused.py`

An idle core with four builders refused the fourth package of a burst in the first slot of a rotation.

**Cause.** The late reservations left 8 unreserved reports, of which a lead takes two. The first ones are released a slot later.

**Fix.** In that slot, a builder's second package uses its late reservation. After a restart it does not, since the earlier run may have used it. A smaller margin for the other leads was rejected, because three leads could then admit more than they accept as shares.

**Test.** `idle_core_admits_a_burst_of_four_in_the_first_slot_of_a_rotation`.

## `admission/test_delayed_package_rate_limited.py`

A package that arrived three slots late was refused if its builder's next one had been on time.

**Cause.** The late reservation was that of one fixed slot, which the next package had used. Without a reservation, the package waited for its builder's backlog, which four packages per slot keep at its maximum.

**Fix.** A builder keeps one unused reservation of any past slot until the rotation ends. On a core with at most four builders, the first package of each of the rotation's anchor slots also skips the backlog after its reservation was released.

**Tests.** `one_delayed_package_is_admitted_during_a_flood`, `consecutive_delayed_packages_are_admitted_during_a_flood` and `consecutive_delayed_packages_are_admitted_whatever_the_backlog`.

**Cost.** Each punctual builder withholds one report per rotation from the unreserved part.

**What remains.** If a builder has several late packages at once, all but one need the unreserved part, and wait for its backlog if they are anchored before the rotation. Keeping every reservation would let three idle builders hold 36 of 56 reports, and after the margin for shares the fourth would get under its two packages per slot. A new group cannot tell which earlier anchors a builder has used. Only a higher quota at the assurers removes the first limit. In the first slot of a rotation, a burst whose anchors are all two or more slots old was still limited to three. `bugs/burst-takes-late-reservation.md` replaces the first fix above, and admits four.

## Why five late packages are still refused

`five_late_packages_are_admitted_in_the_first_slot_of_a_rotation` stays an expected failure. This is by calculation, for rotations of 10 slots and packages that cost half a slot.

A group signs anchors of 21 slots: its own 10, and the 11 before them. First packages of four builders for all of these cost 42 slots, which is the assurers' whole quota, and each guarantor may admit only two thirds of that. No division of the present quota therefore admits them all.

| Option | Why it was not built |
|---|---|
| A smaller margin for the other two leads, and no backlog for old anchors | It would pass the test, and move the limit from four packages to nine for the whole core. |
| A quota of 69 slots, as in [a lowered budget](lower-budget-refuses-first-package.md) | It raises what a faulty group stores on every default network, and assurers of 0.4.0 would refuse what upgraded guarantors sign. It needs a value in the schedule that activates it. |
| Charging a report to the rotation of its anchor | The previous group's unused reservations would then pay, at no cost to disks. This is the right fix, but it changes the assurers' rule too. |
