# Load and faults on 817f829

An independent tester ran unchanged release processes with an earlier tester's load script and checker, and found no new bug.

## What held

Three runs had 80 s of faults each, 6 or 9 validators on tmpfs, 500 ms slots and 90 slots of retention. Load came from the CLI, Python, JSON-RPC and two gateways. One run had tickets. There were 4 replacements and 65 faults: kills, pauses, cuts, restarts and wipes.

The record has 1,181 submission attempts, 872 receipts, 170 puts, 5,464 reads, 359 listings and 3,116 followed packages. No certified data was lost or denied, no read or receipt was wrong, and no listing or follower omitted a package. The checker found an omission that was planted in a listing in a copy of one record.

## Alarms

- 48 reads succeeded shortly after retention, which is a known issue.
- `follow` repeated two lines once after SIGKILL, as documented.

## Not tried

Liars, wrong clocks, disk faults, PVM programs, upgrades, quotas and resource limits. Nor followers that resume near the end of retention after an outage, which 19232ab changed.
