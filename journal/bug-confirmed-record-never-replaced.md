# A validator keeps a confirmed record that its peers have lost (open)

An independent tester of the schedule's fixes found it with `schedule/confirmed_record_never_replaced`. Five of six validators were restored to backups, and an authority without its file signed another record. The sixth kept the first record, stayed ready and logged nothing.

**Cause.** A record that two thirds have shown is final, and is not compared again.

**Why it is open.** The validator sees exactly what it would see if two thirds of the keys and an authority key had leaked later, where `confirmed_record_is_kept_against_keys_that_leak_later` requires it to keep the record. No rule can do both. The trigger also exceeds the operator guide's limit of restoring a third at a time. A warning would need validators to keep comparing confirmed records, which was not attempted.

**Test.** The script is an expected failure.

`procedures/split_schedule_never_repaired` passed with its fix, but failed again in one run each at f2e7759 and 0673255. The suspected cause is that its validator now confirms the first record before it stops, as in `schedule/confirmed_record_never_replaced`. That was not tested, and both are listed as open.
