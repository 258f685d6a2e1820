# A rotated or moved authority refused the state that it had followed

An independent tester of the operator's tools found it, with `authority/test_rotated_authority_cannot_start.py`. It exited at every start, because the name of a validator that had joined later no longer resolved.

**Cause.** The file was compared with the genesis roster, since the records had not been fetched yet.

**Fix.** `Loader` first fetches the records from a quorum, also at the file's resolvable addresses. It never takes a fallback address from a schedule that no quorum has confirmed. If a new validator's name does not resolve at the start, the authority repeats the last record and retries the file.

**Test.** `moved_authority_keeps_the_address_of_a_successor_whose_name_does_not_resolve`.

**Cost and limits.** One more round of status requests at each start.
