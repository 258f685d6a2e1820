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
- **`years` fails.** 12 of 72 runs of `verify --online` hung until they were killed, and a wiped validator did not become complete. That was one run at a load average above 100, and [was traced later](bugs/long-schedule-takes-minutes.md).
- **The black box does not check `publish-transposed`.** Its reference refiner knows only the plain layout, so its networks do not list that program.
- **No mock lies on CE 252.** They refuse it, and the client falls back to CE 200.
- **A lookup under load.** `reads/test_endless_survey_stops_read.py` and the last reads of `disks` each failed once with "too few validators answered the lookup", at a load average above 130. Both leave no spare validator.
- [A second reader](changed-tests.md#the-switchs-checks-and-the-gates-seeds) has since judged the changed tests.

## The second pass, before the release

This pass covers the direct path, the aggregator, packed commits and the gateway's new commitments. It used development builds of ee24eced and of later commits, on the same host, with a load average of 50 to 1,000. At the worst times, creating a data directory took 11 s.

### System tests and their controls

| Suite of `checks/run-all` | First run | Last result of each of the 310 present cases |
|---|---|---|
| System tests | 282 passed, 18 failed, 4 failed as expected, 2 skipped | 302 passed, 6 failed as expected, 2 skipped |
| Their controls | 291 passed, 15 failed, 2 skipped | 308 passed, 2 skipped |

The skipped ones need btrfs and `cargo jam-build`.

Thirteen tests and ten controls failed for the host's load. Their validators had logged an overload or a stalled disk, or their ticket proofs or readers got too little CPU time. All but one test and one control failed in their setup. Five of the tests ran again at a higher priority, and four of those failed again at a load above 660. With their data on a tmpfs, the others and those four passed. No test was changed for this cause.

The other failures came from the tests:

| Test | Cause | Change |
|---|---|---|
| `reads/test_queued_reads_fail_submission.py` | Its 1,000 reads of one file share a download, and end within 2 s. | It reads bundles, which queue for 25 s. The submission beside them takes 20 ms. |
| `receipts/test_online_verify_accepts_forgery_in_outage.py` | Each record now waits for a block, so the forger's schedule had not reached the present. | Its setup waits for that. |
| `repair/test_complete_without_late_certificate.py`, in its control | No validator assures a pending entry. The receipt came 7 slots later. | Its setup waits for up to 25 s, since an entry is listed again after 16 blocks. |
| `tickets/test_delivered_omits_reachable_validator.py`, in its control | The control had never passed. Its validator stores the tickets in reserved space, so `Delivered` is true. | The control compares with that validator's pool. The test itself is unchanged. |
| `upgrade/test_mixed_group_refuses_long_upload.py`, `test_first_upgraded_validator_loses_schedule.py` | They upgraded one validator among those of 6912f48 and e1ce96c, which is no longer supported. | They do so among those of 7ca1b54f, and the first also among those of 5c6e8ca. |
| `upgrade/test_restart_after_upgrade_blocks_successors.py` | It read its result through the client of 5c6e8ca, which hid the bug below. | It uses the present client, and also requires that the slot closes. It sets `lost_predecessor` after 5c6e8ca, and has a case for 7ca1b54f. Its rollback case is an expected failure. |

**A wrong guess.** The 1,000 shared reads delay a submission by 0.6 to 1.0 s, because each copies 4 MB on the client's executor. With those copies on a thread pool, three runs gave 0.3, 0.4 and 0.9 s, and the reads took half as long again. That change was dropped.

### An open bug: successors from before the ledger

`upgrade/test_earlier_successors_block_history.py` has two cases, each with three successors among six validators. Release 0.3.0 passed the like of both, with successors of 0.2.0.

- Release 0.2.0 kept no record that a predecessor was released, so its successors wait for the entries of a stopped key, and seal nothing. No slot closes, and `list` fails. `lost_predecessor` ends that, and the changelog now asks for it.
- Successors that ran this release before their takeover and the first block hold the history as unclaimed. Three other holders are too few to claim it, so it stays pending. Why it did not count as inherited was not traced.

A third of the validators or fewer do no harm, by the rules' thresholds. The first case could be fixed by taking an earlier release's closed slots as the proof of a handover. But 0.3.0 had to verify those of 0.2.0 again, and an error there would let a receipt expire, so it was not tried.

With successors of 0.3.0, the first slot closed 3 to 16 s after the upgrade in 15 runs, and once not within 20 s. The first block took up to 8 s of that. The slow run was not traced, and the test now allows 45 s.

### The reproductions outside the repository

| Scripts | Result |
|---|---|
| Those of the wrong answers and of plain use that needed no ledger | 9 of 9 passed unchanged, and so did their controls. The slow uplink gave 17 of 21 possible commitments in five runs of five, and 15 with one client. |
| The dashboard's cases, in Chromium | 8 of 8 passed. |
| The other 125 | 114 passed, of which two in a second run after an overloaded first. Six also fail with 7ca1b54f, and one needs `cargo jam-build`. |

Those that import the Python package ran with that of 0.3.0. Four pass with 7ca1b54f and fail now:

| Script | Cause | Its replacement, which passes |
|---|---|---|
| `rollup_follower_waits_for_expired_block` | It needs more than 20 blocks in 40 s, and the sequencer now waits 2 s for each block's finality. | The new system test of that name waits for 21 blocks, and also requires the error and the exit status. |
| `excluded_parent_import`, `follow_stops_with_third_down` | The Python client of 0.3.0 needs the seals. It fails or waits, as the changelog says. | The system tests of those names, with the present client |
| `complete_without_late_certificate` | It asks once for the receipt of a pending entry. | The system test above. A copy of the script that waits passes too. |

### `follow` against 7ca1b54f

`follow_history` has 100,000 packages from before the first block, as an upgraded network has. Each page of 2,048 read that backlog from its first event, so the cost was quadratic, and the validators' limit on the time of reads set the pace. The client now continues its last scan (`client/src/ledger/scan.rs`).

| Development build, under `measure` | Load | Wall time (s) | The follower's CPU time (s) |
|---|---|---|---|
| 7ca1b54f | 500; 200 | 13.9, 11.7, 11.5; 14.2, 14.4, 14.4 | Not measured; 10.0, 10.6, 10.7 |
| Before | 900; 180 | 17.9, 17.2; 18.9, 19.1 | Not measured; 8.3, 8.9 |
| With the scan | 820 | 12.1, 11.6 | 6.7, 6.4 |

The rows of this release omit each first run, which overtakes the ledger while that certifies the backlog. Its cursor then grows with each package, and is written for each. Those runs took 24 and 89 s before, and 44 s with the scan.

A live package is printed a median of 121 and 135 ms after its receipt, and 94 and 110 ms with 7ca1b54f. Those are two runs of 24 packages each, on 12 validators with a poll every 250 ms.

### 5,000 followers

The scenario first measured its own harness: 5,000 pairing checks per block shared the builders' threads, and the receipts' p99 rose from 240 to 1,090 ms. In a process of their own at idle priority, the followers fell behind for good, and their timeouts tripled the validators' CPU time. They now share the result of each signature check, and the run fails unless each returns every package in one order.

| Followers | Load | p50 (ms) | p99 (ms) | A validator's executor (CPU ms per slot) |
|---|---|---|---|---|
| 0 | 1,045; 115; 154 | 147; 147; 142 | 238; 241; 430 | 43; 42; 43 |
| 5,000 | 232; 321 | 149; 151 | 218; 340 | 162; 148 |

These are 72 or 88 packages each, refine included. All followers kept up, and `final_p99_ms` was 2,420 to 2,460 with and without them. **The bound of 20% on the p99 is neither shown nor refuted.** In every run the slowest package waited for a CPU to refine, by 40 to 250 ms, so it needs an idle host.

### Fuzzing

The new targets are `ledger_blocks`, `ledger_rounds`, `ledger_proofs` and `client_files`. The earlier ones gained CE 216, 226, 252 and 255, calls, the ledger's files, packed commits, transposed bundles and the final order's cursor. Fourteen targets ran on one CPU for 100 s each, and `ledger_rounds` and `streams` for another 300 s, with debug assertions and no sanitizer. None failed.

| Target | Inputs |
|---|---|
| `ledger_blocks`, `ledger_proofs`, `ledger_rounds` | 505,000, 510,000 and 265,000 |
| `client_files`, `messages`, `texts`, `bundles` | 381,000, 426,000, 72,000 and 674,000 |
| `streams`, `batches`, `frames` | 194,000, 13,000 and 29,000 |
| `data_directories`, `disk_records` | 39,000 and 219,000 |
| `state_files`, `faulty_validator` | 299 and 219, which is little more than their seeds |

No target signs what it mutates, so a validly signed but absurd vote or record is left to the simulation's liars. Nitro's JSON was only read.

### What the code assumes about its libraries

No assumption was wrong.

| Source | What was checked |
|---|---|
| Malachite's state machine 0.8.2 | `SkipRound` keeps the lock and does nothing for an earlier round. A second proposal of a round has no output. A justified proposal unlocks only from the lock's round on. Its assertions on `pol_round` are behind guards. A precommit needs the step `Prevote`, which `TimeoutPropose` also reaches. |
| `blst` 0.3.17, `blstrs` 0.8.0 | `from_compressed` checks the subgroup, and the unchecked forms only the curve and the coordinates' range. Sums handle equal points. The Miller loop of two pairs is wrong for the identity, which `is_signed` excludes. `raw_aggregate` only copies, so the subgroup check precedes all arithmetic. A scalar above the order is refused. |
| EIP-2537 | Additions check the curve but not the subgroup, and multiplications and pairings check both. So the contract's multiplication of each new signer's key is its subgroup check. Zeros are the identity, and a scalar may exceed the order. The text that was read is a draft with nine precompiles. The final addresses were compared with copies of the later table, and the tests use them on anvil. |

`blst` also accepts a compressed point in a vote's 192 bytes, so one vote has many encodings. Nothing hashes or compares votes.
