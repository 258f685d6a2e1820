# One failed write dropped a validator's tickets for the epoch

An independent tester of the ticket lottery found it, with `tickets/test_brief_full_disk_drops_tickets.py`. A disk that was full for 3 s at the proving time left it without tickets.

**Cause.** The first failed submission ended the generation.

**Fix.** A submission that fails for a local cause is repeated in every slot until the on-time limit. An attempt that the operator has submitted meanwhile no longer drops the later ones.

**Test.** `submission_that_a_full_disk_fails_is_repeated`.

**Cost.** One verification per retry.
