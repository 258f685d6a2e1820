# Clients under load and faults, after the first fixes

All runs used unchanged processes. The finds are in `checks/system/` (`test_cursor_expires_with_uncertified_report`, `test_follow_omits_correct_disputed_report`, `test_follow_order_with_reverted_state`, `test_follow_repeats_after_sigterm`, `test_follow_repeats_hash_of_earlier_slot`, `test_follow_skips_expired_after_schedule_end`, `test_python_cursor_keeps_excluded_report`, `test_python_list_needs_quorum`, `test_python_live_order_across_cores`, `test_python_receipt_fails_in_handover`, `test_unsure_report_stops_python_listing`).

## What held

Nine recorded runs of 150 to 170 s had 6 or 9 validators, 180 faults and 24 replacements. The faults were kills, pauses, cuts, wipes, old, damaged and full disks, clock errors, key rotations and ends of the schedule. The record has 3,233 receipts, 25,233 reads, 1,486 listings and 15,397 followed packages.

No data was lost, no read or receipt was wrong, no listing omitted a package, and no follower skipped or repeated one. The checker's remaining alarms were:

- Python gives no receipt for a certified package whose parent has expired or was never certified. That is known.
- Audits were incomplete after a parent had expired, and reads succeeded shortly after retention. Both are now documented.
- Wiped validators twice needed over 70 s to refill. They were whole at the end.
- One JSON-RPC cursor expired on idle cores, since only packages carry a cursor. See `bugs/rpc-cursor-expires-on-idle-core.md`.
- In one run, the load script failed to record 346 receipts of replaced validators, because it lacked `allow_unconfirmed`.

| Also tried | Result |
|---|---|
| A small importer sent as soon as its 12 MB exporter is guaranteed | 8 of 8 pairs in order, in both clients |
| New followers, audits and listings at the end of retention, under load | Correct in 14 of 14 rounds |
| The same with one validator down and 200 ms slots | A new Python follower raised `ExpiredCursorError` in 6 of 8 rounds. Probably a wait for the dead validator exceeds the margin of 8 slots. |
| `list` with a third down, 3,000,000 slots of history and a clock 30 s ahead | Correct, after 21 s |
| `list` and `follow` of the CLI with an undecided report and one validator down | Correct |

## Leads

Those without a result are untried.

1. While one validator refills and another is down, no slot closes. Rust's complete poll then covers only 16,384 pairs of a core and a slot, so a resumed follower may return live packages and hold back those in between. Fixed: `bugs/follow-passes-unlisted-slots.md`.
2. An `uncertified` result stays valid during a long pause. If repair certifies that report meanwhile, and it expires before the boundary does, it is skipped silently. Fixed: `bugs/follow-trusts-old-denial.md`.
3. Python records unsure reports of other cores as undecided, and may raise `ExpiredCursorError` for them. Fixed: `bugs/python-cursor-keeps-other-cores-report.md`.
4. Python asks each lister for one core after another, within one timeout. A distant follower of 341 cores may never finish a pass.
5. A JSON line with its cursor can exceed `PIPE_BUF`, so SIGTERM on a full pipe may tear it. Fixed: `bugs/follow-tears-long-line.md`.
6. A dispute over a program that always times out locally is audited again in every poll, which delays all other packages.
7. `FalseMapping` may blame honest guarantors who imported a false parent report that was later excluded. Checked by reading only: the audit does fail then, and rightly, since refine has proven another root for the parent. Its message blames nobody. The comment of `is_guarantor_fault` did, and is corrected.
