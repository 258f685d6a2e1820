# After the schedule's end, one restart kept a bare quorum from resuming it

An independent tester of the operator's tools found it in e94e9b63. The schedule had ended, 7 of 24 validators were down, and one of the others restarted. The returning authority's record did not become final, and the ledger made two blocks in 90 s.

**Cause.** After the schedule's end, a validator gets the network's time only if every validator confirms that end. The restarted one thus refused each block that advanced the time, and the record that would have given it the time was in such a block.

**Fix.** Once the schedule has ended, a block that carries records keeps its parent's time, which voters of both releases accept without a time of their own. Every second later round does so even without a record. The timeouts would otherwise have grown to a minute by the time that the authority returns. The authority's offer now also [confirms the roster](late-first-start-needs-every-validator.md).

**Cost.** The ledger's time pauses for one block when a schedule resumes. Without the authority, such a bare quorum makes a block every few seconds that does not advance the time.

**Tests.** `bare_quorum_with_a_restarted_validator_resumes_an_ended_schedule` and `voter_without_the_time_fails_at_most_two_rounds_after_the_schedule_has_ended` in `ended_schedule`, and `schedule/test_restart_after_schedule_end_stalls_resumption.py`.
