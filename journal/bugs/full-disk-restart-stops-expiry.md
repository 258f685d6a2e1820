# Restarts on a full disk stopped expiry

An independent tester of the store found it: `expiry/test_full_disk_restart_stops_expiry.py`. A validator that restarted every 20 slots kept an expired section for good, so its disk stayed full.

**Cause.** After a start, `append_state` needs a new file. The running time was therefore never saved, and each start took the lost part for downtime.

**Fix.** If the append or the replacement fails, the value is written over the end of the file's last block, where it is the last intact frame. The time floor gains the same.

**Test.** `appended_state_advances_across_restarts_on_a_full_disk`.

**Cost.** A file system that copies on write may refuse the overwrite too. Deletion then needs one run that lasts until a section expires.

**A torn overwrite.** Every overwrite used the same block, so a power loss that destroyed it brought back the value from before the disk was full. A spare copy in the unused end of the tail copies is now synced first. A read uses it only if the overwritten value is gone, because 0.3.0 updates only that one. Alternating blocks would have needed a sequence number, which 0.3.0 cannot read. The test is `destroyed_overwrite_on_a_full_disk_keeps_the_previous_value`.
