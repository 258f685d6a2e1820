# Disks that were refilled in the first retention period deleted nothing

An independent tester of the fix in `bugs/lost-running-time-deletes-overtaken-data.md` found it: `expiry/test_early_refills_stop_deletion.py`. Four of six validators deleted 95 slots late.

**Cause.** A new network's validators kept their mark at time zero for a retention period, so they had no time to pass on.

**Fix.** A validator drops that mark once it is synced and stores nothing from before its next mark. An empty disk asks its peers as soon as its time is confirmed, also before any slot has expired.

**Test.** `refills_in_the_first_retention_period_do_not_delay_deletion`.

**Cost.** One poll of all peers at each start on an empty disk, unless the network is younger than 1/64 of retention.
