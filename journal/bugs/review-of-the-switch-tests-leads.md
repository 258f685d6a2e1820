# A second reading of the tests that the switch changed

**All of this was found by reading. No test was run**, so "passes" means that a test is no longer an expected failure. It compares 6f4cdedc with b39dfeac. The tests that the branch only adds were read where they replace another, and the reproductions outside the repository were not read.

Most replacements are as strict as the tests that they replace, or stricter. Must-shows 1 and 2 of issue 39 do not hold yet: two removed known issues are neither fixed nor stated as limits, one new wrong answer is in no list, and several tests no longer reach their fault.

## What was done since

The rest of this page is the review as it was written. [The checks of the switch](../switch-checks.md) has the runs.

| Row | Result |
|---|---|
| 1 | A real regression: lookups and refills failed after a repair. [Revalidation is back](repaired-split-stops-listing.md), with seven tests in `dropped_records.rs`. The old case with two liars is not ported, and `test_fork_is_never_repaired` still certifies nothing before its fork. |
| 2 | [Fixed](../retention.md#a-rollback-that-keeps-ledger). |
| 3 | `certified_package_whose_lookups_fail_until_it_expires_is_an_error` corrupts CE 205. The system test pauses its followers, so the ledger runs and the package expires. |
| 6, 9, 11, 13, 15, 17 | Changed as proposed. No product bug appeared. |
| 14 | `predecessor_that_invents_undecided_entries_does_not_disable_its_successor` |
| 10, 16 | Not done |
| The removed known issues | `docs/guarantees.md` now states the split from before the first block, reports of dropped records, the roots that are not regained, the depth of a dispute's check, the two slots after retention, and a successor's listings. |

## Weaker tests, weakest first

"Listed" says whether a journal names the change.

| | Tests | What is lost | Listed | To be as strict |
|---|---|---|---|---|
| 1 | The eight tests of reports under a dropped record in `schedule_conflicts.rs`, and `test_certified_package_is_withdrawn`, `test_package_of_both_sides_is_unreadable` and the two `…_stops_listing` after a repair. Six and two of them passed. | They required that a certified package is not denied and stays readable after a record is dropped. Their replacements offer two records of which one never takes effect, so no guarantee becomes invalid. Records are still dropped: automatically (`minority_from_before_the_first_block_…`), and by step 3 of "A fork of the ledger". No test certifies a package on the dropped side, and `revalidation.rs` is deleted. | Yes, but "two records can no longer both be in force" is false for a fork, an upgrade and `--records`. | Certify a package on each side in `test_fork_is_never_repaired` and in both `…_before_the_first_block_…` tests. Then list, follow and fetch. |
| 2 | `test_second_upgrade_stops_deletion.py` | It now deletes `ledger/` before the second upgrade. `retention.md` says that without this step, a package that had a receipt is reported as `Expired`. Nothing enforces the step, and that wrong answer has no known issue, expected failure or condition in `docs/guarantees.md`. The journal names a fix, so it cannot be a limit. | The change and the bug, separately | Make that fix. Add a case that keeps `ledger/` and asks for the verdict. |
| 3 | `test_failed_lookup_skips_waiting_package.py`, and the first case of `waiting_package_expires_silently_only_if_its_shards_are_denied` | Both required that a follower does not silently skip a certified package whose lookups fail until it expires. The first kills all validators 30 slots before the expiry. The ledger counts at most eight slots of that outage, so the package is still retained when they return. The second is deleted, and no test of `follow_decisions.rs` fails a lookup. | Only the new cursor and the deletion. The lost case is not. | Keep the ledger running, corrupt CE 205 until `retained_start` has passed, and require `ExpiredCursor`. |
| 4 | `false_records_…_are_refused_despite_a_head_of_those`, `three_validators_do_not_confirm_a_second_record` | The first has one liar, and the second no forged head. Three senders with a forged head are accepted, even by a validator that has a head (`MIN_SENDER_COUNT` in `record_search.rs`). With a third lying, a sample of six has three liars in 32% of searches. The deleted `…_are_dropped` tests required that a misled validator recovers, and no test misleads one by a forged head now. A client never drops a record. | The renaming, but not the gap | Three liars with a forged head while the honest validators run, against a validator and a client. **Done:** both `three_liars_with_a_forged_head_…` tests failed, and pass with [the fix](review-of-the-switch-client-leads.md#records-of-a-retired-authority-key). |
| 5 | `replacement_does_not_multiply_the_quota_of_a_guarantor_group`, `reports_just_below_two_thirds_stay_within_the_quota`, `confirmation_does_not_multiply_the_quota_of_a_guarantor_group` | Their bodies are unchanged, and count stored shards with `list_assurers` after 60 slots. A pending entry of a settled slot is no longer assured, so an excess counts only if the ledger certifies it. The first is the evidence for a removed known issue, and it never checks the successor. Two other tests were moved to `has_stored_shard` for this reason. | No: "They pass." | Count with `has_stored_shard`, and require a nonzero count. |
| 6 | The three `upgraded_…` tests of `takeovers.rs`, and `test_upgrade_leaves_no_synced_quorum.py` | `remove_new_state_files` removes `checkpoint`, which is no longer written, and `ledger-inherited`. It keeps `ledger/` and `custody-cursor`. The system test keeps `ledger/`. `retention.md` itself says that such a directory is no upgrade. One test also stopped requiring that a ready successor assures. | Only that last change | Remove both, as `successor_of_a_release_without_seals_…` does. |
| 7 | The random simulation's quota check | A single successor's limit rose from one quota to two after seeds failed. `completeness.md` extends that to earlier successors for seed 920006, whose cause `ledger-gate.md` says was not found. The limit of other hosts is stricter. | Yes | Trace 920006, and make the journals agree. |
| 8 | The random simulation's invariant 8 | It exempts every forgery that contradicts its shards. The reason given needs a lost disk, but the exemption does not. | Yes | Exempt one only after an assurer has lost its shard. |
| 9 | The black box's `upgrade` | It switches the command-line client before the first validator, so the old one never meets an upgraded validator. The changelog promises that its submissions and reads continue. | Yes | Keep one old builder and reader. |
| 10 | The black box's `years`, and `schedule_that_every_validator_has_lost_is_restored_from_the_records_file` | In `years`, every validator gets `--records` and loses its ledger, where one got the file. None fetches three years of records at that start, and the profile has not run. The CLI test needs three validators with the file in place of one. | `years` in part. The CLI test only in the changelog. | Give the file to just over a third. |
| 11 | `split_is_repaired_only_towards_a_record_of_two_thirds` | A minority of exactly a third was repaired automatically. Two of six now need the operator, and three of nine are in neither replacement. | Yes, as weaker | Add that case. |
| 12 | `data_expires_while_a_third_of_the_validators_is_down`, `package_that_its_signers_can_still_supply_gets_a_receipt`, `test_confirmed_record_never_replaced.py` | Each passed, and its replacement requires the opposite: no deletion, `Expired`, a manual repair. These are changes of the product. | Yes | Nothing, if they are accepted as such |
| 13 | The three system tests of invented reports | The slot used to expire while the liar ran and a validator was down. It now expires after both have returned. The guard accepts any CE 208 request, also a validator's. | Yes | Keep the liar after the other validator returns. |
| 14 | `test_lying_predecessor_stops_successor.py`, `predecessor_that_withholds_its_undecided_entries_…` | The liar sent well-formed replies that advanced one slot each. It now sends random bytes, or nothing. | In general terms | A well-formed, false reply to `GetInherited` |
| 15 | `test_liar_counts_twice_against_certification.py`, `test_clocksource_jump_closes_slots.py` | Each lost the check that its fault has occurred. The first passes if nobody asks the liar, and the second makes one jump in place of up to eight. | The second | Require a request to the liar. |
| 16 | `full_set_of_unsure_reports_does_not_keep_a_slot_open` | Deleted. The same bound exists as 65,536 candidates, with no replacement. | Yes | A test at that bound |
| 17 | `report_that_all_store_and_only_half_hold_is_not_confirmed` | It accepts `Some(false)` for an undecided package, for which the changelog promises `null`. | No | Require `None`. |

## Other changes that no journal names

| Change | Verdict |
|---|---|
| `jumps_neither_shorten_retention_nor_increase_disk_use` and `slewing_does_not_shorten_retention_and_disk_use_returns_to_normal` are deleted. | Weaker. The first allowed no early deletion after a jump of the clocksource, and the ledger's test expects up to seven slots. `docs/guarantees.md` has that as a new condition. |
| `lost_running_time_after_a_shared_clock_jump_…` lost its cases with unreadable blocks. | Slightly weaker: only a deleted ledger is combined with a jump. |
| `upgrade_from_a_release_without_a_floor_…` lost its cursor that is 21 slots old. | Slightly weaker |
| `receipts_continue_in_a_halt_…` no longer requires nine assurers. | Slightly weaker: a receipt needs seven. |
| `test_python_cursor_keeps_excluded_report.py` waits for `list` in place of `Expired`. | As strict in its final assertion |
| `test_lost_keys_recovery_refused.py` runs `network recover`, and has no control. | Stricter, for the new procedure |
| `validator_that_missed_a_rotation_refuses_the_retired_keys_record`, `clocksource_jump_confirms_no_handover_…`, `successor_does_not_deny_a_package_…` and `current_validators_confirm_the_record_…` expect other replies. | As strict for users |
| Three tests of `takeovers.rs` lost `prevent_confirmations`. The unit tests of `admission.rs`, `digests.rs`, `revalidation.rs` and `tally.rs` are deleted. | Their mechanisms are gone. |
| The mocks forge no outsiders' guarantee without the slot's record. | Correct: that guarantee could be valid. |

The gate's two other changes of checks are sound. The gauges may use the host's `retained_start`, because invariants 5 and 8 check that value. The check of `follow` for unique package hashes only adds to the old one.

## The removed known issues

The README loses 28 rows and half of another, and keeps ten.

### Neither fixed nor a stated limit

| Known issue | State |
|---|---|
| After a split is repaired, `list` and `follow` fail. | Its four expected failures are deleted, and the guide has lost its warning. See row 1. Whether the ledger's events now prevent it is untested. |
| An even split stays split. | The ledger prevents a new one. For a split from before the first block, the replacement requires that it stays until the operator acts. Only the guide and the changelog say so. No argument shows that no fix exists, and `bugs/lying-validator-serves-retired-keys-record.md` proposes one. |

### Fixed in part

| Known issue | What remains | Is the argument sound? |
|---|---|---|
| A retired key misleads a validator. | A limit: liars that are the only source, "or the first three to answer" | For the only source, yes. For three senders, no: honest validators are reachable, and the reason given is the cost of connections. "A validator that has a head is no longer misled" is false for them, and the README's limit names only a newcomer. |
| Three validators put a second record in a client's receipts. | The same, if they have a retired key | No, as above |
| Roots of expired parents are not copied. | Fixed for certified parents after the first block. Earlier roots are no longer copied at all, and the index takes a calculated 41 hours at the second target. | It is a trade-off that only the changelog states. `docs/guarantees.md` still says that a refilled validator copies them. |
| A group over its quota keeps validators incomplete. | A successor stores two quotas, and the symptom returns beyond 65,536 candidates. | Neither is in `docs/guarantees.md`. See rows 5, 7 and 16. |
| Colluders disable reads by a package's hash. | A limit, if they also disputed an expired parent | Yes. But the proof now trusts an undisputed ancestor after eight more, which only `docs/protocol.md` states. |
| The authority and two thirds change a record. | A condition: the ledger has not forked. | Yes. The test passes, and no validator changes its own record. |
| A gateway answers 503 with a third down. | Only within about 3 s of the put | Yes. The test is unchanged. |

### Stated limits

| Known issue | Is the argument sound? |
|---|---|
| An expired package stays readable. | Only for downtime of all validators. The row also had about 6 s without any fault. Two tests now wait up to two slots for that, and the promise's conditions omit it. |
| An outage sets the time back. | Yes, if one validator must not be able to stop a restart. The bound keeps its test. |
| A listing fails after the schedule's end. | Yes, given the promise of one honest validator. The test now also requires the warning. |
| A validator does not take a lost schedule from the authority. | Yes. It gives no wrong answer. |
| A rollback of all machines signs twice. | Yes. The test keeps its name, but runs only its former control. |

### Fixed

| Known issues | Note |
|---|---|
| An expired package gets a receipt. | The system test is unchanged, and the simulation's now runs on nodes. `docs/guarantees.md` still calls it a known issue, and its journal page says "Status: open". |
| An overtaken package is not imported, gets no receipt, or is not followed (three rows). | The first two tests are stricter. The third has only a new follower, although the row also named a running one. |
| Retired validators move the time, and an empty disk does not sync (two rows). | As strict. The row's case of a future roster has no test, as before. |
| A validator is complete without a late certificate. | The new test allows one slot, which the guarantees call "a moment". |
| Liars claim shards, a package is undecided without a liar, a follower stops at 4,096 packages, `list` fails after a jump (two rows), deletion is late (two rows), a full disk loses roots | As strict. |

## The count of ten

It omits the wrong answer of row 2. It also omits two items that the journals leave open: `test_read_errors_deny_package`, whose failure "may be a wrong answer", and the check of a halt that a retired key can pad. `docs/guarantees.md` has lost its sentence that a successor counts as down for listings, although that known issue remains.
