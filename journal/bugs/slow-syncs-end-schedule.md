# With slow disks, no block carried a schedule record

An independent tester of the ledger found it in e94e9b63. With 0.6 s or more for each `fdatasync`, blocks continued, no record became final, and the schedule ended while the authority ran.

**Cause.** Only round 0 carried records, so that a record which voters contradict could not halt the ledger. Round 0's timeout is about 1 s at every height, so it always expired. Long round trips and a CPU shortage have the same effect.

**Fix.** A later round carries records if the sum of the round and the parent's height is even (`is_record_round`). [vote-requirements.md](../vote-requirements.md) has the options that lost.

**Cost.** A contradicted record now fails two rounds at every second height, where it failed one. With slow disks, a record waits up to two heights, and each height still spends its first rounds on timeouts.

**Tests.** `ended_schedule::records_become_final_with_slow_syncs`, and `schedule/test_slow_syncs_end_schedule.py`.
