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
