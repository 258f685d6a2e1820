# An authority whose clock was set back stayed ready while the schedule ended

An independent tester of the operator's tools found it with `authority/test_slow_authority_stays_ready.py`. All validators were replaced and stopped, and the running authority's clock was then set back by an hour. It signed no further record, and its `/ready` stayed 200.

**Cause.** `Client::sync_clock` asked only the validators of the local clock's epoch and the bootstrap peers, and nobody answered. By that clock no record was due, so the authority never reached the exchange that asks the current validators.

**Fix.** If nobody answers, `sync_clock` asks the validators of the newest known record. Their claims only select a roster. The clock still moves only to a time that more than a third of that roster have reached, so liars gain nothing. Every Rust client that knows the later records has the same fallback.

**Test.** `authority_signs_after_its_clock_is_set_back_to_validators_that_have_all_stopped`.

**Cost and limit.** One more round of requests, if no validator answers and the newest record has others. A replaced validator that keeps running and states a false, early time suppresses the fallback, as it does for bootstrap peers.
