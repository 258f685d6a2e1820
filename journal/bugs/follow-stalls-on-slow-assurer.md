# A quorum that needed a slow validator was never counted

Found by an independent tester of the CLI, with `cli/follow_stalls_on_slow_assurer`. `follow` printed nothing, and `list` called packages with receipts uncertified.

**Cause.** The timer for stragglers started at two thirds of the answers, one short of a quorum, and silence counted as a denial.

**Fix.** A poll waits while the pending validators could complete a quorum. `is_certified` is false only if two thirds deny the shard, and otherwise unknown.

**Test.** `quorum_that_needs_a_slow_validator_confirms_a_package`. A Python test that expected `False` with a third down expects `None`.

**Cost and limits.** A poll takes a request timeout if a dead validator would decide it.
