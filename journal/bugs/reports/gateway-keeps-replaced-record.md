# A gateway keeps a record that every validator has dropped

**Kind:** lasting failures of puts, with `/ready` at 200. **Promise:** a bootstrap peer "is not trusted" (docs/operator-guide.md), and receipts continue with one faulty validator.

**Trigger:** as `authority_keeps_replaced_record.md`, for a gateway that starts while only validator 0 runs.

**Expected:** puts succeed once all six validators are ready on one schedule.

**Got:** 3 and 4 of 10 puts get 503. The gateway blames correct validators: "sent an invalid status: validator 2 is not a guarantor of core 0". The other puts succeed because groups of a six-validator network often overlap.

**Repeats:** 2 of 2. The control, whose gateway starts after the replacement, passes.

**Cause:** `ScheduleFetcher::fetch_page` (crates/recovery/src/schedule.rs) takes a record from one peer. Only validators compare records afterwards, so a client keeps it until it is restarted.
