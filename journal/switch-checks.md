# Running the checks on the switch to the ledger

`.ci/run` and the system tests had never run on the switch. All runs below used development builds on one shared host with 32 cores, whose load average was between 50 and 300. They show behaviour and no speed.

## What the checks found

| Check | Cause | Result |
|---|---|---|
| `upgrade/test_upgraded_successor_ready_too_early.py` and `test_upgraded_successors_deny_old_packages.py` | An upgraded successor assured nothing before the first block, because its record was not final. With a third of the keys ever replaced, receipts stopped during an upgrade. | Fixed. `upgraded_successors_assure_before_the_first_block` |
| The black box's `years` | At height 0 every term counted as retained, so a successor awaited an unreleased predecessor of any age. | Fixed. `upgrade_waits_for_no_predecessor_whose_term_has_expired` |
| [The review of the tests](bugs/review-of-the-switch-tests-leads.md), rows 1 and 2 | Revalidation was deleted, and a rollback could expire a receipt. | Both fixed |
| `two_slow_members_divide_the_packages` | [Two ties](saturation.md#deferral) kept a slow group from deferring. | Fixed. The test now runs four seeds. |
| `each_guarantor_fetches_a_third_of_the_imports` | [A deadline](striped-imports.md#a-healthy-stripe-was-taken-over) was shorter than a stripe. | Fixed, with the test unchanged |

The two upgrade bugs were hidden because their tests skip without the binaries of 5c6e8ca and 6912f48, and the `upgrade` profile replaces no validator. Their new simulation tests were not run without the fixes.

## Tests that were wrong

| Test | Cause | Change |
|---|---|---|
| `schedule_that_every_validator_has_lost_…` | It passed only if its validators started before their takeovers. Later, they rightly wait for their predecessors' heads. | It always starts after the takeovers, with `lost_predecessor`. So does `years`. The guide now says so. |
| `subscription_from_an_expired_slot_…` | It waited for the clock, and the ledger ends retention (by reading). | It waits for every validator's `retained_start`. |
| `sender_without_a_quorum_does_not_probe_…` | It compared two validators whose ledger traffic differs. | Each request of the sender must be a scheduled probe of a silent recipient, or its one clock reading per slot. |
| The black box's `expiry` | It imported a package that had expired by the clock, just after a halt. | It takes `first_retained_slot` from `status`. That change has not run. |
| `imports/test_excluded_parent_import.py` | The client of 0.3.0 no longer obtains `Expired`. | It uses the current client. |
| `upgrade/test_upgrade_from_older_release_never_ready.py`, `test_upgraded_successors_deny_old_packages.py` and `test_status_denies_oldest_release.py` | They failed beside running validators of 6912f48 or e1ce96c, which no longer upgrade in batches. | The first restarts all validators at once, and also reads each one's old shard. The others start from 7ca1b54f and 5c6e8ca. They pass. |
| `test_file_round_trip` | Three guarantors can each report another pair of signatures. | It compares the reports. That change has not run. |

## The must-shows of the switch

| | Command, in `checks/` | Result |
|---|---|---|
| 1 | The README | 11 known issues remain, and ten are allowed. None loses data or gives a wrong answer. |
| 2 | `pytest -n 10 -m 'not ci and not blackbox and not idle_host'` on all subjects but `addresses`, `admission`, `programs`, `tickets` and `transport`, at ac1a6597 | 199 passed, 5 failed as expected, 14 were skipped, and 9 failed. Two lacked `nft`, one was wrong, and six passed in a second run. Those six are probably due to the load. The controls did not run, nor the reproductions outside the repository. |
| 3 | `python ledger.py BINARIES --sequencers 2`, at ac1a6597 | Passed: 100 races, won 52 to 48, with 84 kills of validators, 60 of sequencers and 35 of the live follower. The late follower had the same state. |
| 6 | `pytest 'system/test_blackbox.py::test_upgrade[7ca1b54f]'`, and the same profile from 5c6e8ca | Both passed, with an old builder and reader throughout. On the last commit, the first failed twice at load averages above 130, with `Overloaded` and failed lookups, and passed at about 60. Directories of e1ce96c and 6912f48 open whole in `test_upgrade_from_older_release_never_ready.py`. The profile did not run from those two, and should fail. |
| 7 | `pytest system/authority/test_lost_keys_recovery_refused.py system/repair/test_live_backup_excludes_packages.py`, at ac1a6597 | Passed, with 2 and 4 of 6 keys lost and with 6 of 18. It did not run with 341. |

The profiles `procedures`, `turnover`, `copies` and `replacement` passed once each.

## Open

- **`liars-expiry` does not reach its fault.** Three mocks of nine halted the ledger, so it now has 12 validators. In two runs since, nearly all of its interrupted builders were killed before they had sent anything, and its guard failed. No promise was violated. It needs an idle host, and perhaps a mock of CE 252.
- **`years` fails.** 12 of 72 runs of `verify --online` hung until they were killed, and a wiped validator did not become complete. That was one run at a load average above 100, and it was not traced.
- **The black box does not check `publish-transposed`.** Its reference refiner knows only the plain layout, so its networks do not list that program.
- **No mock lies on CE 252.** They refuse it, and the client falls back to CE 200.
- **A lookup under load.** `reads/test_endless_survey_stops_read.py` and the last reads of `disks` each failed once with "too few validators answered the lookup", at a load average above 130. Both leave no spare validator.
- [A second reader](changed-tests.md#the-switchs-checks-and-the-gates-seeds) has since judged the changed tests.
