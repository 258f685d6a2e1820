# A validator keeps a contradicted record if it held that record for a few slots

**Kind:** a lasting and silent loss of one validator, which stays ready. **Promise:** "A validator replaces a schedule record that two thirds of the validators contradict" (CHANGELOG.md). docs/protocol.md limits that to unconfirmed records.

**Trigger:** that of `schedule/test_split_schedule_never_repaired.py`, with 10 slots between the first signature and the restore of five validators. That script stops them at once.

**Expected:** validator 0 takes its peers' record.

**Got:** it reports about 20,000 s of records where the control has 475 s, and `/ready` is 200. No validator logs "a peer has a different schedule record".

**Repeats:** 2 of 2. The control, which restores all six, passes.

**Cause:** `ScheduleComparison::run` (crates/node/src/chain/schedule_comparison.rs) compares nothing before `confirmed_end`, and the peers stop comparing once two thirds agree. Finality is deliberate, as a defence against leaked keys, but the split is not even detected.
