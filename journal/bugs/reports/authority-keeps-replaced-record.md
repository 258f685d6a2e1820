# The authority keeps a record that every validator has dropped, and the schedule ends

**Kind:** an outage of the whole network, caused by one validator. **Promise:** the authority "can be moved with only its key and that file, because it fetches the records from a quorum of validators" (docs/operator-guide.md).

**Trigger:** validator 0 holds a second record for an epoch, as 5c6e8ca's authority or a retired key can cause. It is the first to return after an outage, and an authority without a records file starts. The others return, and validator 0 replaces its record and restarts.

**Expected:** the authority extends the schedule.

**Got:** it logs "0 validators confirmed the schedule, but the quorum is 5; start more validators", and neither signs nor exits in 90 s, with all six running on one schedule. The schedule ends, and `submit` fails.

**Repeats:** 4 of 4. The control, whose authority starts after the replacement, passes.

**Cause:** `pull_records` and `list_contacts` (crates/client/src/authority/exchange.rs) insert the records of whichever validator answers first. A client never drops a record, and counts a validator that contradicts it as silent.

**Elsewhere (read, not run):** one lying validator with a retired key can do the same to an authority without its file. If the minority's record is in the records file, a restart does not help.
