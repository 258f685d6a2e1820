# A validator on an old backup kept its expired sections

An independent tester of the store found it: `repair/test_old_backup_doubles_disk_use.py`. A backup that was one retention period old needed up to 1.9 times the disk of its peers.

**Cause.** Deletion needs running time, so the backup's age counted as downtime, while the refill followed the network's time.

**Fix.** A validator whose deletion lags by more than 1/64 of retention asks its peers for the time by which they delete (CE 228). It advances to the time that two thirds of the validators have reached, but not beyond its confirmed time. After a shared jump no honest peer has run through the missing time, so nothing is deleted early.

**Tests.** `old_backup_deletes_what_two_thirds_of_its_peers_have_outlasted`. `shared_clock_jump_neither_shortens_retention_nor_prevents_expiry` covers the jump.

**Cost.** A new stream between validators, polled with a backoff up to 1/64 of retention while the lag lasts. Earlier releases do not answer it, so the lag stays until two thirds are upgraded. Downtime of more than a third together still delays deletion.
