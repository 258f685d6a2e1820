# An interrupted proposal could end the schedule

An independent tester of handovers suspected it (`bugs/leads/handover.md`), and the simulation reproduced it. A stored proposal put a key at one index, and the desired state put it at another. After the proposal was signed, no further record was.

**Cause.** The authority kept its last valid target, which the new record had made invalid, and that check failed before every signature.

**Fix.** Such a target is dropped like any invalid edit. The authority reports `desired_state_error`, and repeats the last record until the file is corrected.

**Test.** `schedule_continues_after_an_interrupted_proposal_has_invalidated_the_desired_state`.

**Cost.** None.
