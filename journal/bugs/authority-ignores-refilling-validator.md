# The authority counted a refilling validator as complete

An independent tester of the operator's procedures found it, with `authority/test_authority_ignores_refilling_validator.py`. It made a second replacement that left six complete validators for a quorum of seven.

**Cause.** Only successors were asked for their shards, and only about the slots before their tenure.

**Fix.** Every validator is asked, and counts only if `status` would not list it as incomplete.

**Test.** `refilling_validator_does_not_count_towards_a_complete_quorum`.

**Cost and limits.** One more request per validator and record. A validator that is only restarting still counts as lost, and is replaced without the check: waiting for it would make a lost key irreplaceable.
