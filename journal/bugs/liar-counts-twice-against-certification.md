# A liar cancelled an honest holder's vote

An independent tester of lying validators found it, with `repair/test_liar_counts_twice_against_certification.py`. Validators did not record a package with a quorum of holders as certified, so followers omitted it with a third down.

**Cause.** `find_certified` subtracted every CE 239 entry from the `Held` statements, even if its sender had made none.

**Fix.** An entry counts only if its sender's seal lists the report as held.

**Test.** `validator_that_omits_a_report_and_calls_it_missing_cancels_no_other_vote`.

**Cost.** Two bytes per CE 239 entry during a count.
