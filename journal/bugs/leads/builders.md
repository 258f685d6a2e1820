# Clients and connectors, as a rollup uses them

All runs used unchanged processes of commit 95cd0dd. The eight finds are in `checks/system/` (`test_false_mappings_exhaust_ancestor_limit`, `test_false_report_stops_rollup_follower`, `test_invalid_package_stops_python_follower`, `test_live_order_counts_later_exporter`, `test_python_concurrent_reads_fail`, `test_python_follower_returns_false_mapping`, `test_python_queued_reads_called_unavailable`, `test_slow_lister_reorders_followers`).

## What held

| Tried | Result |
|---|---|
| Four 200 s runs with 6 or 9 validators, kills and pauses of up to four, wipes and replacements. One cursor moved between Python, `follow` and `subscribePackages`. | Of 4,528 packages none was repeated, and none that Python or `submit` had a receipt of was skipped. Every audit was valid. |
| In those runs: 543 works of a `submit` that was often killed, the example rollup, the gateway, empty files, failed programs and 48 KiB outputs | No duplicate, no omission by either `list`, and no expired package returned. One get failed, in the run with four down; its status was not recorded. |
| Twelve kinds of read and resubmission around the end of retention, also with one validator stopped and replaced | No false `Expired`, no early 404 and no failed audit of a retained package |
| 2,998 mutated programs with `run`, native and interpreted, of which 1,346 used gas | Equal results, outputs, roots and gas |
| Two concurrent Python reads after a rolling restart | All succeeded |
| Python's `list_packages` of 48 KB outputs, uploads and imports at 10 Mbit/s | All succeeded |

## Seen, without a script

1. With a link of 30 Mbit/s, eight concurrent gateway puts of 12 MB all got 503 within 9 s ("4 validators confirmed that they are synced"), although all six ran. It did not repeat in 18 runs with other rates, queues and counts. One failed check ends every waiting put (`wait_for_outage`), and the check shares its traffic class with the uploads.
2. Python's `Journal` refuses a file of 92 zeros as corrupt. Rust accepts one, since a power loss can leave it.
3. In the run with nine validators, Python returned one importer before its parent. It may be `slow_lister_reorders_followers`, or the root may have had another exporter.
4. Python's `fetch_file` of a deleted package names only the refusals, and not the end of retention. `coreguard_receipt` and `packageStatus` rarely gave an error in place of `null` or `unknown` while validators deleted it.

## Untried leads

1. CE 218's roots are not handed over or repaired. With a third refilled and a third down, a cycle whose exporter has expired may be misordered.
2. Python drops a lister once 256 listed reports are missing. With hundreds of followed cores, that many can expire between a page and its lookup.
3. `cargo jam-build`, fallback cores under faults, mixed releases and a real power loss were not run.
