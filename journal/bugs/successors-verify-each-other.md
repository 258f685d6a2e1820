# Two successors could certify an expired package

A review of custody found it by reading, as the rest of [an earlier bug](successor-forgets-exclusions.md). It has no script.

**Symptom.** In the simulation, two of six validators were replaced and down at their takeovers, two lied, and a successor assured a package that had been reported as `Expired`.

**Cause.** A successor needs two thirds of the other validators not to have excluded a report. It counted other successors, which had lost their index's exclusion just as it had.

**Fix.** It counts only *verified* statements (`SealTally::count_verified_votes`). `Held` is verified unless its sender names that slot as unverified over CE 238, which is read before the seal. `Absent` and `Open` are verified only if each predecessor that can have closed the slot answers without an exclusion. All other statements count as silence. The same test applies to the successor's own predecessor, which may not have inherited from the one before it.

The first conclusion was that no rule can avoid this, since all honest excluders may be gone. That holds only for rules that always make progress. With more than a third of such successors, they now wait until a predecessor returns or is declared lost.

**Rejected.** Quarantining each report that lacks verified statements turns `Held` into `Absent` at all those successors, and two thirds of them would then deny a certified report.

**Tests.** `two_successors_of_silent_validators_admit_no_expired_report`, `statement_is_verified_only_if_it_covers_the_earlier_holders` and `model_detects_unverified_successors_that_count_each_other`. The model now allows any number of silent predecessors, with six and nine validators. [A later fix](liars-make-successors-deny-package.md) combines them with lost disks. `successors_of_over_a_third_assure_old_packages_once_their_predecessors_return` covers the end of the wait.

**Cost.** That wait, and one more request per successor when a successor reads inherited slots.

**Limits.** A predecessor that is declared lost is a lost disk, and counts towards the third. Peers also do not wait for a successor that took over under an earlier release, since it has already assured its reports, and an upgrade of all validators at once would otherwise never end. That exception first lived only in the upgrading process, and an independent tester deadlocked three successors with one restart (`upgrade/test_restart_after_upgrade_blocks_successors.py`). It is now saved in `state/unchecked-closed-end`, and the test is `upgraded_successors_that_restart_before_a_quorum_is_up_become_complete`.
