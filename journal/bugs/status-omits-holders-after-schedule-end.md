# In an outage that outlasts the schedule, `status` counts no holders (open)

An independent tester of the operator's tools showed it with `status/test_status_omits_holders_after_schedule_end.py`, which is an expected failure. Release 0.4.0 has it too.

**Cause,** by reading. A restarted validator does not trust its unconfirmed head once no record covers the present, so it refuses each check of a shard as `NotSynced`. `status` then leaves the package out of its sample, and prints `null`.

That refusal guards against retired keys, so the fix belongs in `status`, which could use the validators' own counts. It was not attempted.
