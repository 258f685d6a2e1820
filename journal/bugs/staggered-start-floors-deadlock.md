# Staggered starts deadlocked the floors

An independent tester of the known issues found it, with `known/staggered_start_floors_deadlock`. After a clock correction, five of six validators started 2 s apart and never signed.

**Cause.** Each floor resumes when its process starts. With one validator down, those ahead were too few to be adopted, and those behind too few to confirm a time.

**Fix.** A validator that cannot sign and has more than a third behind it holds its floor, never below the value from which a restart would resume. That equals a later restart, so no slot repeats. The same argument covers validators that kept running, which ends the deadlock of three of nine that run through an outage. Adopting the longest running time was rejected, because one liar could ratchet the time.

**Test.** `signing_resumes_after_staggered_starts_with_a_validator_down` and `signing_resumes_after_a_third_kept_running_through_an_outage`.

**Cost.** Signing waits for as long as the floors were apart.
