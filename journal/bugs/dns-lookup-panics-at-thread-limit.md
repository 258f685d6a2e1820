# A DNS lookup at a thread limit crashed the validator

An independent tester of field conditions found it, with `addresses/test_dns_lookup_panics_at_thread_limit.py`. A validator that could not create threads exited when a peer with a DNS name stopped.

**Cause.** The lookup ran on Tokio's blocking pool, which panics if it has no thread and cannot start one. In clients, the same panic ended the task that fetches announcements.

**Fix.** Validators, clients and the authority share one resolver. It starts a thread for each lookup, and a failure to do so is a failed lookup, which is repeated. Python treats its executor's `RuntimeError` likewise.

**Test.** `lookup_needs_no_thread_of_the_runtime` runs on a runtime that can start no thread. `failed_lookup_is_repeated_without_delaying_callers_and_keeps_the_address` covers the retry. Only the script sets a real limit, from which root is exempt.

**Cost.** While the limit lasts, a name keeps its previous address. A resolver thread that starts with the process would avoid that, but one silent name server would then delay every name.
