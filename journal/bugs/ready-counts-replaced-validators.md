# `/ready` counted both keys of a replaced index

An independent tester of the operator's tools found it, with `status/test_ready_counts_replaced_validators.py`. It was 200 with four of six validators up.

**Cause.** It counted the transport's mesh, which has the keys of three epochs. So did the metrics, and the check that decides whether a validator is synced.

**Fix.** All of them count the current epoch's keys, and the validator itself only if it is one of them.

**Test.** `successor_does_not_count_towards_the_quorum_before_its_term`.

**Cost and limits.** A count looks up each key, under one lock.
