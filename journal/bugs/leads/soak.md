# Sustained load and faults

An independent tester ran unchanged processes of 95cd0dd. The last two runs used a slightly later Python client. The three finds are in `checks/system/` (`test_long_history_expires_new_python_follower`, `test_outage_leaves_import_unaudited`, `test_refilled_validator_whole_too_early`).

## What held

Fourteen runs of 120 to 300 s had 6, 9, 12 or 24 validators, slots of 100 ms to 1 s, and retention of 40 to 1,200 slots. Load came from the CLI, Python, JSON-RPC, two gateways and the example rollup, with packages of up to 12.5 MB.

There were 456 faults, 24 replacements and 7 rotations of the authority's key. The faults were kills, pauses, cuts, loss, wipes, restores of live backups, deleted and damaged files, full disks, wrong clocks, shared jumps, moves and ends of the schedule. Two runs had a delaying proxy.

The record has 10,744 submission attempts, 7,817 receipts, 1,513 puts, 26,722 reads, 2,451 listings, 30,486 followed packages and 23,168 direct checks of a validator's shards. No certified data was lost or denied, no read or receipt was wrong, no listing omitted a package, and no `Expired` package was certified. The checker found all five defects that were planted in a copy of one record.

## Other alarms

- With 12 s and 120 s of retention, followers fell behind and reported expired cursors. The checker counted 1,014 skipped packages in those two runs, and none in the others. Only a sample was traced to those errors.
- `follow` repeated four lines once after SIGKILL, as documented.
- Three audits of retained packages were incomplete. In the two that were examined, a parent had expired and disks had been lost.
- One new follower had not caught up after 8 s behind the proxy.
- The load script gave up on four works during outages, and passed a wrong option to the example rollup in one run.

## Leads

1. `follow --audit` took about 1 s for many packages near the end of retention, probably those with expired imports, and so fell behind.
2. Python's follower fell 1,200 slots behind with 100 ms slots. It shared its event loop, and was often resumed, which lists the backlog again.
3. After several replacements, Python's `collect_receipt` took about 20 s to fail for an expired package.
4. Read only: with six validators, `compare_listings` accepts two unsynced listings. Three runs of 130 s that aimed at this showed nothing.
5. Read only: a certificate admits the keys of two epochs, so overlapping handovers may prevent a new receipt.

Not tried: lying validators, power loss, slow disks, and retention beyond 4,096 slots. The disks were tmpfs, and only one run had tickets.
