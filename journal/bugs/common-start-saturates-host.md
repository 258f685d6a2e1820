# Validators that start together saturate their CPUs with polls

The search for `bugs/overload-outlasts-outage.md` found it, so it has no script. In three starts of 1,023 validators on one host, with temporary counters that slowed them, the network did not sign within 65, 65 and 103 s. Other load overlapped parts of those starts.

**Cause.** A validator saves its floor before it tells peers, and needs a quorum's floors to sign. It asked every other peer again after at most a second: 550,000 requests per slot. Those took the CPU time that the 1,000 waiting writes needed, and the disk wrote 0.2 MB/s.

Two periodic polls of all validators also had the same phase on all that had started together: the dashboard's idle survey and the count of holders.

**Fix.** After a round without effect, the delay grows to 20 µs times the validator count for each peer that is asked again. The first survey waits for the validator's turn by its index, and the first count for a random part of its interval.

**Tests.** `repeated_rounds_are_paced_by_the_requests_of_all_validators` checks only the new delay, since the simulation has no CPU limit. `validators_that_start_together_survey_in_turn` and `validators_that_start_together_count_holders_at_different_times` fail without their fixes. One start with the fix, and with cheaper counters, took 38 s.

**Rejected.** Waiting for a low queueing delay lets all validators resume at once. The retry budget cannot pay for a whole round on a loaded validator, which would then never sign.

**Cost.** While most of 1,023 validators have no floor yet, a round is repeated after 5 to 21 s instead of at most 1 s. A validator's first idle survey is up to one interval later.
