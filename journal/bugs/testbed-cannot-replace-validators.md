# No scenario with a `replace` fault starts

A review of which scenarios had run on release 0.4.0 found it. `retention.toml` had not run since the ledger exists.

**Cause.** `wait_until_ready` offered the schedule records to all local nodes, including successors that start later, so the offer never ended. The estimate of the start-up also left no time for the blocks that make those records final.

**Fix.** Only the first validators get the offer, and successors fetch the records from them. A scenario with replacements starts 20 s later.

**Test.** `successor_of_a_replaced_validator_completes_the_quorum` replaces one validator of six and crashes another. The testbed of 0.4.0 does not start that scenario.

**Still open.** `retention.toml` now runs to its end. Its only run so far had a load average of about 250 on 32 CPUs, and failed its bounds and invariants 2, 3 and 7. It needs a run on an idle host.
