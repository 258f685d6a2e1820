# Restarts on a full disk stop expiry, so the disk never empties

**Kind:** denial of service, caused by the fix of `known/shared_clock_error_deletes_data`. **Promise:** "Data expires when retention ends" (docs/guarantees.md). Only downtime delays deletion (docs/storage.md).

**Trigger:** a validator restarts while its disk is full.

**Expected:** the expired section is deleted, and the validator assures again.

**Got:** each restart delays deletion by the whole time since the disk filled. With a restart every 20 slots, a section whose retention ended in slot 80 still exists in slot 200, and the validator is not ready. All validators store the same amount, so they fill together: with six full disks and three restarts, the network gave no receipt for about 55 more slots.

**Repeats:** 3 of 3. The control, with the same restarts, has deleted the section by slot 99.

**Cause:** the running time exists only in memory while `save_running_time` fails (crates/node/src/chain/retention.rs:139). After a start or any failure, `append_state` needs a new file (crates/store/src/state_files.rs:54-62), for which a full disk has no room. The next start takes the lost running time for downtime.

**Elsewhere (read, not run):** the same holds for a disk that refuses writes for any other reason, and the delay then lasts for one retention period after it is repaired.
