# Permitted bursts exceeded the group quota

Found by an independent tester of the guarantor, with `admission/test_honest_group_exceeds_quota.py`.

**How it showed.** Thirty builders of a core each sent their burst of four. The group signed everything, assurers stored 84 reports per rotation, and each stopped at different ones. All nine validators stayed incomplete, and a rollup with one package per slot got no receipts.

**Cause.** Each builder had its own burst, and nothing bounded a core's total.

**Fix.** `ReportBudget` lets a guarantor admit two thirds of the group quota per core and rotation. A report needs two of three, so the group stays within the quota. One package per anchor slot is reserved for each of up to four builders. Repeated packages count too, since assurers count them, but get at most half of the unreserved part. After a restart, the signing log's recent reports count against the unreserved part.

A lead leaves room for twice its own admissions of the slot. Otherwise three leads would each fill the budget with packages whose shares the others refuse.

**Tests.** `bursts_of_many_builders_stay_within_the_group_quota_and_leave_room_for_first_packages`, `restart_does_not_renew_the_report_budget`, and the unit tests of `report_budget.rs`.

**Cost.** A core takes at most 56 packages in a rotation of 10 slots. The signing log has no cores, so a restarted guarantor also counts some reports of the previous rotation, and may refuse second packages until the next one. Reservations go to the first four builders that a guarantor sees. If many more submit at the same moment to different leads, the three can reserve for different packages, which then wait for a later slot.

**Rejected.** Deriving the quota from the roster lets faulty groups overflow `MAX_SLOT_LISTS_LEN` at 1,023 validators.

Repair counted the quota [by the wrong rotation](quota-counts-anchors.md).
