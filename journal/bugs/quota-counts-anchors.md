# Repair charged a report to the wrong group's quota

It was found by reading, during the fix of [another bug](honest-group-exceeds-quota.md), and has no script. In the simulation, validators never copied a report that half of them held, although its group had signed nothing else.

**Cause.** Ingest counts reports by the rotation in which they were signed, but `select_within_quota` counted by the rotation of their anchor. Later groups sign those anchors too.

**Fix.** It counts the stored reports of the signing group, and so does the simulation's `over_quota_slot_count`.

**Test.** `report_of_a_later_group_does_not_count_against_the_quota_of_its_anchors_rotation`.

**Cost.** The index has no signing slot, so a count reads the core's guarantees of one rotation and one signing window. Only reports with fewer than two thirds of holders need it.

**Open.** Two faulty guarantors can exceed their own quota and leave a report with between a third and two thirds of the validators. Storing it multiplies their share of every disk, and excluding it may deny a certificate, so a validator at the quota stays incomplete. `history_becomes_complete_after_a_group_has_exceeded_its_quota` is the expected failure.

**No rule keeps both the quota and completeness.** A certificate needs f + 1 of the 2f honest validators, so a faulty group can certify almost two quotas. In that test, the validator cannot rule out a certificate for any of the quota + 1 reports. It must exceed the quota, or be incomplete, or claim falsely to be complete.

**Replacements** (`replacement_does_not_multiply_the_quota_of_a_guarantor_group`) are the same conflict. A successor must admit a report with five holders of nine, since it may be certified, and so becomes the sixth holder that lifts the others' quota. These options were considered, and none was built:

| Option | Why not |
|---|---|
| Only a quorum lifts the quota | The test passes, but the group then uses six holders, and more validators stay incomplete. |
| A successor admits nothing of which its predecessor is unsure | A lying predecessor keeps it from certified shards, and the rule ends when the predecessor stops. |
| A hard limit on lifted reports | Validators then lack packages that have receipts. |
