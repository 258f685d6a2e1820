# A validator on an old backup keeps its expired sections, and needs up to twice the documented disk

**Kind:** broken promise, caused by the fix of `known/shared_clock_error_deletes_data`. **Promise:** disk use is the retained bytes / R, plus an eighth, plus 4 GB (docs/operator-guide.md, "Sizing"), and any backup may be restored ("A lost disk").

**Trigger:** a validator starts on a backup, or on an old disk, that is one retention period old.

**Expected:** it deletes the expired sections, and refills to the size of its peers.

**Got:** it refills the whole retention window beside them, and uses 1.7 to 1.9 times the disk of its peers for a whole retention period. A disk of the documented size fills, and the validator then assures nothing. An empty directory would have been better than the backup.

**Repeats:** 2 of 2. The control stays within 1.04.

**Cause:** `state/running-time` is restored with the backup, so the backup's age counts as downtime, and `get_deletable_anchor_end` lags by that age (crates/node/src/chain/mod.rs:101). The refill follows the network's time. Peers whose own running time has passed the same slots are not asked. docs/storage.md states this cost for downtime only, and the sizing formula omits it. A backup that is older than 3.5 days exceeds the formula's eighth.

**Elsewhere:** a long outage or pause of one validator has the same effect. In a random sequence of restores, one validator reached four times the disk use of its peers, together with `repair/test_refill_doubles_disk_use.py`.
