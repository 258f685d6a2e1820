# Clients and connectors in plain use, and under faults of their own host

An independent tester ran unchanged processes of dcc94f6. The seven finds are in `checks/system/` (`test_empty_file_root_called_unknown`, `test_follow_cursor_outlives_output_file`, `test_follow_cursor_passes_unread_socket`, `test_gateway_keeps_future_anchor`, `test_importer_of_guaranteed_parent_unaudited`, `test_importer_overtakes_large_exporter`, `test_python_check_fails_for_guaranteed_parent`).

## What held

| Tried | Result |
|---|---|
| The README's `devnet`, `submit`, `verify` and `fetch`, Python's first example, and four blocks of the example rollup | As documented |
| Seven runs of about 200 s with six validators and about 16,000 operations of two gateways, the CLI, Python and JSON-RPC. Validators were killed, paused and restarted. Clients were paused and cut off, and their clocks stepped by up to 200 s. | No wrong bytes, early 404 or false denial. Neither follower skipped or repeated a package, and every audit was valid. The checker excused failures that overlapped a fault in four runs, and was not tested with planted defects. |
| 91 receipts of the CLI, Python and JSON-RPC, across two key rotations and two replacements | All passed five forms of `verify`, `audit` and Python's checks |
| Up to 16 concurrent uploads on client uplinks of 2 to 50 Mbit/s, with queues of up to 1 s | All certified, except as below. No false outage. |
| Fallback cores with 12 validators, and two guarantors killed or paused | Receipts within 2.2 s, or 10 s for a resumed `submit` |
| The largest bundles, repeated and reversed indices, and extreme slots, through Python and JSON-RPC | Correct |
| Python's erasure roots against `commit`, for each validator count up to 120 and a sample up to 1,023 | Equal |

## Seen once, without a script

1. Python got no receipt for 12 MB on an uplink of 3 Mbit/s, where the CLI took 40 s. Each attempt ends after a third of `timeout_secs`, even while its upload advances.
2. With validator uplinks of 25 Mbit/s, two of four imports by the segments root of a guaranteed package ended at once with `UnknownRoot`. The guide promises only imports by hash before a receipt.

## Only read

1. `submit --program` fetches imports and runs the program outside `--timeout-secs`. That lookup can also deny a parent that is guaranteed but still being scattered.
2. Python's report check gives up after one failed lookup, so a short outage should end it as in `python_check_fails_for_guaranteed_parent`.
3. A certified importer of a package that is never certified gets no receipt while the report check is on. The known issues name only expired parents.
4. `submit_resumable` of Python consumes an iterator of imports at its first signing, and would sign a second package without them.
5. A `Rejected` home core ends a submission before any fallback core is tried.

Not tried: packet loss and delay (the kernel refused the queueing disciplines), WebSocket subscriptions, `demo`, `pip install`, and the guide's Rust fragments.
