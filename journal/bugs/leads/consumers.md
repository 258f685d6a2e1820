# Clients and connectors, and their latest fixes

An independent tester ran unchanged release processes of 7ffcbd2 with six validators, and the Python client up to 60144c6. The six finds are in `checks/system/` (`test_fast_clock_gets_no_receipt`, `test_follow_ignores_sigterm_in_backlog`, `test_full_disk_corrupts_follow_output`, `test_future_cursor_skips_packages`, `test_gateway_repeats_expired_result`, `test_long_history_stalls_follower_in_outage`, `test_python_retry_drops_iterator_imports`).

## What held

Four recorded runs of 130 to 140 s had slots of 300 to 1,000 ms and 50 to 100 slots of retention. Load came from Python, JSON-RPC with status subscriptions, two gateways and the CLI. About half of the reads aimed at the end of retention. Cursors moved between `follow`, Python and `subscribePackages`, and were resumed just before they expired.

| Run | Faults |
|---|---|
| 1 | 8 kills, pauses and cuts of three to six validators |
| 2 | 9 kills, pauses, cuts, wipes and periods of packet loss, with up to two validators |
| 3 | One mock validator that corrupted, replayed or refused about 10,000 replies to clients |
| 4 | A network time 70 s ahead of all clocks, a replacement, a pause and a kill |

The record has 912 receipts, 538 puts, 885 gets, 3,057 other reads, 274 listings, 196 status subscriptions and 400 follower sessions with 15,181 packages. No read, status or outcome was wrong, no retained package was denied, no listing or follower omitted one, no cursor expired early, and Python raised no undocumented exception. The checker found omissions that were planted in a listing and in a follower. It excuses errors during a fault and for 6 s afterwards.

| Also tried | Result |
|---|---|
| 4,809 packages on two cores, with none or two of six down | Both clients' `list` and Python's follower were complete, and `follow` without the outage |
| Seven Python calls and five commands with a clock 300 slots ahead or 5,000 behind | Correct, except for `fast_clock_gets_no_receipt` |
| `list` for 50 s with two of six down | 24 of 24 complete. It fails once just after a third validator's pause or restart. |

## Seen once, without a script

1. With a clock that is ahead by more than the schedule and retention together, the CLI's `fetch` and `audit` fail with "no schedule record covers epoch". Python's reads succeed.
2. With two of six down and 100 ms slots on an overloaded host, `list` failed with "2 synced validators sent a listing". Stalled validators are the likely cause.

## Only read

1. A JSON-RPC notification runs no method, so `submitWorkPackage` without an `id` is dropped silently.
2. A new Python follower whose `from_slot` is in the future stays in `_is_starting`. If it is cut off until that slot has expired, it would skip packages without `ExpiredCursorError`.
3. A `RateLimited` refusal of a hedged attempt after the guarantee keeps a put in the gateway's backlog, and later puts behind it, until it ends.
4. On a `SOCK_SEQPACKET` standard output, a failed write may clear the error by which `Delivery` detects unread lines.
5. A full disk under the `--cursor` file repeats lines, which the documents allow only after SIGKILL or a power loss.

Not run: Python's refining of an uncertified parent (67fae7c), its clock's use of bootstrap peers (a823120), the Unix socket of `follow` and the example rollup were only read. Nor were PVM programs, quotas, fallback cores of `submit`, `verify` beyond `--online`, or more than six validators tried.
