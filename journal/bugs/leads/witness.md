# Recorded histories under disk faults, wrong clocks and replacements

An independent tester ran unchanged release processes of 7ffcbd2 with an earlier tester's load script and checker. It added disk faults, shared clock jumps, requests for single validators' shards, and followers that resume near the end of retention. The three finds are in `checks/system/` (`test_failed_lookup_skips_waiting_package`, `test_outage_skips_expiring_packages`, `test_python_omits_expiring_package`). All came from reading, and no random run showed them.

## What held

Fourteen runs had 130 to 220 s of faults, 6, 9 or 24 validators, and 70 to 250 slots of retention. Four ran on ext4 images, two with relays, two with 200 ms round trips to clients, and one with clients whose clocks were wrong. One started on 5c6e8ca and was upgraded under restarts, and in one, replaced keys returned.

There were 20 replacements and 315 faults: 103 kills, 28 wipes, 27 wrong clocks, 18 shared jumps, 18 full disks, 19 restores of old or live backups, 8 read-only disks, 6 power losses, and pauses, cuts, frozen or failing disks, lost files and moves.

The record has 6,154 submission attempts, 3,104 receipts, 30,444 reads, 2,161 listings, 11,231 followed packages, 585 resumed followers and 18,784 requests for a whole validator's shards. No certified data was lost or denied, no read or receipt was wrong, and no listing or follower omitted a package. The checker found both omissions that were planted in a copy of one record. It ignored reads that succeeded after retention, which is a known issue.

0bb4cb6, 2eacf6b, 44ca964, c3349d9 and 10535de were read without a find. No run split the schedule, so 44ca964 was only read.

## Alarms

- `follow` repeated lines after SIGKILL, and JSON-RPC cursors expired on idle cores. Both are documented.
- A jump beyond retention expired the followers' cursors, and left one submission without a receipt. Both are known issues.
- Followers fell behind and reported expired cursors in a run with an outage of all validators every 14 slots. One resumed Python follower did so 12 slots before its cursor's expiry, on a busy machine.
- One audit by a repeated segments root was incomplete. A package with that root imported parents that were only guaranteed, which is the probable cause.
- In one run, all validators' clocks jumped past the retention of the last record and stayed there, while the authority's was correct. The schedule never resumed, and listings and JSON-RPC reads failed with errors. Correcting the clocks afterwards was not tried.

## Leads

- Python's follower has the mistake of `python_omits_expiring_package`. It was only read.
- In one run, four refilled validators had not logged "the repair of expired roots has ended" after 110 to 140 slots. A child whose parent was never certified probably fails each attempt of `repair_roots`, until it expires. The README tells operators to wait for that line.
- Read only: a restored backup or a long absence starts no root repair while its closed slots are retained, although a parent can expire before its shard is repaired.
- A reader whose clock was past the retention of the last record could not fetch a retained package by its hash. Its error named the clock.
- Read only: after a jump, only `status` fetches the announced address of an overtaken predecessor. Reads do not.
- Not tried: liars, tickets, PVM programs, quotas, and 6 s slots.
