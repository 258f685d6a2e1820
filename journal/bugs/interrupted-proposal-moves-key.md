# The authority signed one key at two indices

An independent tester of the schedule's fixes found it with `authority/test_interrupted_proposal_moves_key.py`. It signed an interrupted proposal with a new key at index 1, and then the corrected desired state with that key at index 2.

**Cause.** The target was checked against the history once, before the loop that signs all due records.

**Fix.** The loop checks it before each proposal. The authority then reports an invalid desired state, and repeats the last record.

**Test.** The simulation's `key_of_an_interrupted_proposal_keeps_its_index_while_several_records_are_due`.

**Cost.** One scan of the keys per record.
