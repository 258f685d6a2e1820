# The network never recovers if exactly a third of its keys are left

**Kind:** permanent outage, a regression of 26cb695. **Promise:** the authority counts replacements of lost keys "as long as a third of the scheduled keys still answer" (docs/operator-guide.md).

**Trigger:** four of six keys are lost, and replaced as the guide says.

**Got:** the authority signs one record, and then logs "1 validators confirmed the schedule, but the quorum is 5". The schedule ends.

**Repeats:** 2 of 2. The control, with three lost keys, passes. So does 5c6e8ca with four.

**Cause:** `catch_up` (crates/node/src/chain/schedule.rs) needs V − Q + 1 answers from *other* current validators. A survivor does not count itself, so it refuses each offer with `NotSynced`, and the authority then does not count it either.

**Elsewhere:** R is a third at 12 validators, where eight lost keys have the same effect (1 of 1). That also breaks "R validators keep their keys and run" (docs/guarantees.md).
