# Lying validators under random load, and faults at 54 and 99 validators

All runs used unchanged processes of commit 41190ab, on a busy host. The finds are in `checks/system/` (`test_endless_pages_stop_follower`, `test_endless_pages_stop_python_listing`, `test_endless_survey_stops_read`, `test_expired_parent_stalls_audit`, `test_liar_counts_twice_against_certification`, `test_lying_predecessor_stops_successor`, `test_slow_acknowledgements_stop_authority`, `test_slow_lookup_stops_python_follower`, `test_unsigned_guarantee_vetoes_denials`). Eight came from reading the code, and the stalled audit from a recorded run.

## What held

Each run had 130 to 170 s of load from the CLI, Python, JSON-RPC and the gateway. The faults were kills, pauses, cuts, wipes, old and full disks, clock errors and replacements.

A liar was a proxy with a validator's key in front of that validator's real process. For 7 s at a time and per stream kind, all liars told the truth, stalled, delayed, refused, corrupted, replayed or sent a well-formed lie. Those lies included the new CE 227 to 229, 237 to 239, 243 and 253, but no count shows that each was sent. The liars signed no false report.

| Runs | Receipts | Reads |
|---|---|---|
| 1 liar of 6, 2 of 9 who were then replaced, 3 of 9 with tickets, 2 of 12, and 3 of 15 with key rotations | 1,468 | 10,976 |
| No liar: two runs of 54 validators, and one of 99 | 896 | 4,705 |

No data was lost, no read or receipt was wrong, no listing omitted a package, and no follower silently skipped or repeated one. A further run with 2 liars of 9 had the same result, but its fault injector failed partway. The remaining alarms were:

- Reads succeeded after retention, and `status` named the liars.
- With 3 liars of 9, receipts, `is_certified` and `/ready` waited whenever the liars withheld the quorum. With 2 of 9, three submissions exceeded a timeout of 2 s.
- A JSON-RPC cursor expired on idle cores, as in `bugs/leads/recorded.md`.
- In one run of 54, the load script subscribed to more than 16 cores, so JSON-RPC following was not checked there.

## Untried leads

1. A Python follower of all 18 cores of 54 validators fell 195 slots behind in one run, and its cursor expired with a retention of 130 slots. The CLI kept up. In a second run it only lagged, and one `_fetch_pages` took up to 30 s. The host was overloaded. Each pass asks two thirds of the validators for each core in turn, and repeats that for each new importer.
2. Python's `_find_header` reads survey pages for as long as one validator sends them, if no candidate can be rebuilt. That may turn `ExpiredError` into a timeout.
3. In `copy_listed`, three failing peers shrink the requests to two keys, which a fourth can answer slowly.
4. Catch-up of tickets counts a liar's empty pool as merged.
5. `fetch_retention_time` needs two thirds of the other validators, so a third that lie may keep a restored validator's expired data on its disk.
6. Liars in networks of more than 15 validators, and colluding guarantors under random faults, were not tried.
