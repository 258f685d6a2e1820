# A resubmission took the end of retention from two clocks

An independent tester of request histories found it, with `history/resubmission_trusts_two_clocks`. 13 of 40 resubmissions of a retained, certified package got no receipt.

**Cause.** The client added the offset of two guarantors to its clock.

**Fix.** Both clients end a resubmission only if the floors prove that retention has ended.

**Test.** `two_guarantors_with_fast_clocks_neither_blame_the_client_nor_end_retention`.

**Cost.** Without enough answers, a resubmission after retention waits for its timeout.
