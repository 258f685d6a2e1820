# A validator that started after the schedule's retention deleted nothing

An independent tester of the known issues found it, with `known/schedule_end_keeps_expired_data`. It kept all 12 MB while the others were empty.

**Cause.** No roster is current then, so no time is confirmed.

**Fix.** Once the last record's retention has ended by the local clock, that clock stands in for the confirmed time. The running time still limits it (`bugs/shared-clock-error-deletes-data.md`), and an unconfirmed time adds no mark, so a wrong clock deletes nothing early. Counting from the saved floor alone was rejected, since that may contain a jump.

**Test.** `validator_that_starts_after_the_retention_of_the_schedule_deletes_by_its_running_time`.

**Cost.** Deletion is late by the downtime.
