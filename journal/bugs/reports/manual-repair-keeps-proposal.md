# After the documented repair of an even split, the authority cannot sign

**Kind:** the schedule cannot be extended, so the network stops at its end. **Promise:** "Different records" in docs/operator-guide.md.

**Trigger:** three validators hold one record, and three hold two others that reach further. The script makes that from backups. The operator stops the latter, deletes `logs/schedule`, and starts them with a bootstrap peer of the kept side.

**Expected:** the authority continues.

**Got:** all six have the kept records, but each of three attempts fails with "3 validators confirmed the schedule, but the quorum is 5".

**Repeats:** 2 of 2. The control, which also deletes `state/proposal`, passes.

**Cause:** `state/proposal` still has the dropped side's last proposal. `save_proposal` (crates/node/src/chain/schedule_log.rs) ranks by `first_epoch`, so it refuses every proposal for an earlier epoch, and the schedule never reaches the later one. Only `replace_records` discards it.

**The script** also deletes `state/proposal` once that section of the guide names the file.
