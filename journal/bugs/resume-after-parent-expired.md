# A certified package could not be checked once its parent had expired

Found by an independent tester of the known issues, with `imports/test_resume_after_parent_expired.py`. A resumed submission got no receipt, and an audit of the honest package gave `is_valid: null`.

**Cause.** The only evidence for a mapping was the parent's guarantee, which validators delete before the child.

**Fix.** Before a validator deletes a section, it saves the package hash and segments root of each shard in it, for another retention period. Both clients ask for those (CE 253) if no retained guarantee matches, and accept a root that two thirds name as the only one. They include an honest holder of every certified report, so no other root was certified. Keeping only the parents that a stored report names was rejected, because a child can arrive by repair after its parent is deleted. Mappings in the journal would not help an audit or a plain resubmission.

**Test.** `builder_checks_its_report_after_the_parents_have_been_deleted`, `expired_dependency_is_verified_only_if_two_thirds_name_no_other_root`, `test_report_is_checked_after_its_parent_has_been_deleted`, and the store's `expired_roots` tests.

**Cost and limits.** 80 bytes per expired package, and one read of each section's heads before its deletion. The roots are neither repaired nor handed over, so a parent stays unverified if more than a third of the validators have been replaced, have lost their disks or ran an earlier release since its deletion. The root is that of the parent's only widely held report, whose correctness only its own audit could show.
