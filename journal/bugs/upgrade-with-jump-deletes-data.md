# Wrong clocks at the first start after an upgrade deleted retained data

An independent tester of the operator's tools found it with `upgrade/test_upgrade_with_jump_deletes_data.py`. All validators of 0.1.0 or 6912f48 stopped, and started upgraded with clocks that were 400 s ahead. All deleted a package 100 s into its 300 s of retention.

**Cause.** Those releases saved no time floor. A confirmed upgrade therefore continued from the first confirmed time, which contained the jump. Reading the code gave two variants, and the simulation confirmed both:

- A `state/settled-end` without a valid slot, or a floor file of 0.2.0 without a valid floor, also counted as an upgrade.
- In a rolling upgrade from any release, a peer that refuses CE 228 counted with the confirmed time. With more than a third of those, the upgraded validators deleted by the jump as well, although they can be enough to rebuild the data.

**Fix.** A directory counts as upgraded only if it gives a time that the earlier run has reached: the floor of 0.2.0, or else `state/settled-end` plus the signing window and seven slots, by which both older releases keep that cursor behind. The retention clock continues from that time, also when the peers run an earlier release. The mark is saved with the running time, so a restart keeps it. The time comes from the local disk, and never exceeds the one that was used before, so liars gain nothing.

**Tests.** `crates/simulation/tests/it/upgrades.rs` covers each kind of directory, with and without a restart before the confirmation. It also checks that the data is deleted afterwards.

**Cost.** The cursor is saved every 32 slots. So for one retention period, data expires late by up to 36 slots plus the upgrade's downtime.

**Replaced test.** `upgrade_from_a_release_without_a_floor_does_not_delay_deletion` stopped in slot 154 with a cursor that proves slot 133, and required within 29 slots the deletion of a package that expires in slot 162. A network that stops in slot 133 and restarts with a jump has the same disks, and would have to delete before slot 162, so no safe rule passes that test. The replacement allows 18 slots for a fresh cursor, and 21 more for the old one, which is its lag. Omitting the deletion delay was tried first, and did not suffice.

**Rejected.** Adding the 32 slots to the cursor, or trusting a confirmed time that is at most so far ahead, ends retention up to that much early. The newest stored anchor can come from a clock that the earlier release has since corrected.

**Limits.** Validators of an earlier release still delete by a jump. While more than a third run one, so does an upgraded validator whose directory gives no time: an empty disk, or one that never saved the cursor.
