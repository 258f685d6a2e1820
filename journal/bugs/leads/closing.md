# Tests of the last fixes to followers, and recorded histories after them

An independent tester ran unchanged processes with d38674e0, 253c2a74 and 60e519b5. No run showed lost data, a skipped package or wrong data.

## Finds

Each ends a follower with a false `ExpiredCursor`, whose cursor continues. The scripts are in `checks/system/` (`test_invented_report_ends_resumed_follower`, `test_reports_of_another_core_end_follower`, `test_slow_denial_ends_python_follower`).

| Script | At 7ffcbd2 |
|---|---|
| `reports_of_another_core_end_follower` | Rust has it. Python had it only with 20 slots left, in 1 of 2 runs. |
| `invented_report_ends_resumed_follower` | Only Rust has it. |
| `slow_denial_ends_python_follower` | Python has it. |

## What held

- Four runs of the release build had 6 or 9 validators, 140 or 150 s of faults, and 70 to 150 slots of retention. There were 8 replacements and 78 faults: kills, pauses, cuts, packet loss, wipes, old and full disks, wrong clocks and one shared jump.
- They recorded 2,766 submission attempts, 2,065 receipts, 11,288 reads, 652 listings, 7,359 followed packages and 11,375 requests for single shards. An earlier tester's checker raised only the alarms below.
- None of 237 Rust and Python followers that resumed near the end of retention skipped or repeated a package, or failed before its cursor had expired. Many did expire: they were paused, had no quorum, or had about 2 s left on a busy machine.
- A running Rust follower outlasted a liar with a slow honest validator in 3 of 3 runs.
- With a debug build, `authority/test_slow_authority_stays_ready.py` passed once. So did followers of a real, abandoned report with one signer down and a slow link.

## Alarms

- A JSON-RPC cursor expired in two runs, after the load had ended. It had returned every package, and did not ask for idle cursors.
- Some reads, listings and receipts of a CLI whose clock was ahead by an hour or more, and so beyond the retention of the last record, failed with an error that names the clock. `bugs/leads/witness.md` has that for 7ffcbd2.

## Leads

- The third find suggests that Python's `_select_confirmed` and Rust's `select_confirmed` can miss a slow validator's confirmation too. That was only read.
- Read only: since 253c2a74, over a third of a future roster may move a client's clock without a current liar, while no current validator answers.
- The concurrent searches of 60e519b5 were read, and ran only as part of the histories with replacements.
- The histories had no liars, tickets, PVM programs or 6 s slots.
