# A burst took the reservation of a single late package

An independent tester of the last fixes found it, with `admission/test_burst_takes_late_reservation.py`. After a rollup's burst of four in the first slot of a rotation, its only package of an earlier slot was refused as `RateLimited`.

**Cause.** With four builders, the unreserved part starts at eight reports, of which a lead took a third, rounded down to two. To admit a burst of four, 3e1169b gave the builder's late reservation to its second package.

**Fix.** The late reservation again serves only late packages. In the first slot of a rotation, a lead's third is rounded up, to three. That also admits a burst of four late packages. A guarantor's total is unchanged, so the group stays within its quota.

**Tests.** `late_package_is_admitted_after_a_burst_in_the_first_slot_of_a_rotation`, with one builder and with four, and `four_late_packages_are_admitted_in_the_first_slot_of_a_rotation`, which was an expected failure. `lead_takes_a_third_and_repetitions_take_half_of_the_unreserved_part` asserted that failure's three late packages, and now asserts four. `third_of_a_lead_is_rounded_down_after_the_first_slot` keeps its old count for later slots.

**Rejected without a trial.** Spending the late reservation last, or letting the late package skip the backlog, helps only with fewer than four builders. With four, the burst has used the lead's whole part.

**Cost.** In the first slot, a core with four builders now has three unreserved packages per lead, where each builder also had a second reserved one. And three leads that admit at the same moment can take nine of the eight, which is why `bugs/late-reservation-refuses-packages.md` had rejected a smaller margin. In `simultaneous_bursts_at_three_leads_need_at_most_one_retry`, one of 12 packages is then refused. The test first expected its retry to succeed in the next slot, but the refused attempt stays in its builder's backlog, so it takes two. The promise for first packages comes before those of bursts.

**What remains.** Only one of a builder's late packages has a reservation. The fifth in the first slot of a rotation is refused (`five_late_packages_are_admitted_in_the_first_slot_of_a_rotation`), and admitting any number needs a higher quota at the assurers.
