# `status` denies a healthy network of 0.1.0 (open)

An independent tester of the operator's tools found it with `runbook/status_denies_oldest_release`, which is the expected failure. `status` says that no validator answered, and after one upgrade that there is no quorum.

**Cause, from reading.** `search_new_records` counts a refusal of CE 233 as no answer, and `count_assuring` omits a validator without a custody status.

No fix has been tried.
