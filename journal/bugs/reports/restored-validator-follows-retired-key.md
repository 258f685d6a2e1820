# A restored validator accepts a retired key's record, and stays ready without assuring

**Kind:** wrong answer, and a lasting loss of one validator. **Promise:** "Validators, clients and `verify --records` or `--online` reject" the records of a retired authority key (docs/guarantees.md). `/ready` gives 503 if the validator cannot serve builders (docs/monitoring.md).

**Trigger:** the authority's key is rotated, which is the remedy for a stolen key. Its holder runs `network authority` with a records file that continues the schedule from before the rotation. After an outage, validator 0 starts first, on a backup from before the rotation.

**Expected:** validator 0 follows its peers' records once they return, or reports the conflict.

**Got:** it keeps the retired key's record, also after another restart. Its `/ready` is 200 and `status` lists no fault, but with one other validator down, `submit` fails with "fewer than a quorum of validators assured the package".

**Repeats:** 2 of 2. The control, in which it keeps its own directory, passes.

**Cause:** anyone's offer extends the schedule for good, even before the validator has compared its records with peers (crates/node/src/chain/schedule.rs:94-106). It fetches only records after its own end (schedule.rs:111), so it never sees the rotation.

**Elsewhere (read, not run):** an empty directory or a new successor has the same window. The record could also name other validators or builders.
