# A second person's check of the changed tests

The reviewer wrote none of the changes. The review covers each changed or deleted line of the tests, checks and scenarios of 5c6e8ca, up to the commit "Say which package hashes CE 253 answers". It also compares each script in `checks/bugs/` with its finder's original. Changes that are not listed only follow an interface, share a helper or add assertions.

## Weaker without need, and made strict again

| Test | What was lost | Now |
|---|---|---|
| `verify_offline` in `sync.rs`, `verify_receipt` in `compatibility.rs` | That a receipt carries every record that it needs | They verify with and without the records. |
| Ticket outcomes in the testbed and the black-box check | The sender's own count of acknowledgements extended its deadline. | The harness must also have injected a fault. |
| `backlog_of_large_packages_leaves_the_link_to_the_newest_one` | Its original workload | That workload runs too. Its bound allows one old refine, and the two new cases keep the old bound. |

## Changed with need

| Test | Verdict |
|---|---|
| Ticket outcomes with missing validators, in four suites | Later by at most one request timeout. Reachability until the half-lottery point cannot be known before it. Deliveries keep their deadline. |
| `dependency_that_was_never_guaranteed_leaves_the_audit_incomplete` | The old result blamed honest guarantors. The exact dependency is still asserted. |
| Reads at the expiry, in recovery's `segments.rs` and the simulation's `storage.rs` | A client now reads before it believes a clock. Validators still refuse without a request, and deletion keeps its bound. |
| Two tests of `rate_limit.rs` | They asserted the bug. The limit without a reservation is lower than before. |
| Two tests of followers with a third down or lying | They keep their assertions, with the validators' confirmation disabled. `False` became `None`, which is the true answer. |
| `unsure_validators_call_only_other_packages_unknown` | It has a fifth validator, because an empty disk now needs a quorum. That is a recorded cost in availability. |
| `package_that_would_wait_too_long_is_refused_with_a_retry_time_and_counted` | Same assertions, one more seed |
| Tests that expected `Disputed` | They require the correct report, and another test keeps the refusal. |
| `format_version_1_is_stable` | It has a new hash. The fixtures of three releases check that old directories open. |
| Logs in `small_files.rs` | A value takes two writes for its tail copy, and still one sync. Damage is applied to every copy. |
| `a_failed_append_in_an_unreadable_block_hides_no_later_record` | It follows the new layout, and also counts the records. |
| The simulation's unreadable blocks | They spare the last copy of the header and of the closed slots, without which a node now refuses to start. `restores.rs` tests the latter. |
| `create_split_report` in the scripts | It detaches two disks, to show what remains of a bug that is fixed for one. |
| `lost_keys_block_closing`, `undecided_with_one_validator_down` | They follow the new procedure, so they do not show that the old procedure works. |
| `disk_formula_omits_guarantees` | It follows the corrected formula. Disk use did not fall. |

The other scripts differ only in formatting, lints and one added check of their setup.

## Checks that were loosened before 5c6e8ca

| Check | Now |
|---|---|
| Unsynced slots | The allowance counts the disks' statements itself, without `Votes::decide`. Its case is the expected failure `history_becomes_complete_after_a_group_has_exceeded_its_quota`. |
| Release of replaced validators | A split report is no longer exempt. Only the case above is. |
| Completeness without a late certificate | Expected failure `complete_validator_has_a_package_as_soon_as_repair_has_certified_it`. The final repair check has no exemption. |
| Works and reads with a disputed hash | No longer exempt |
| `slow-assurers.toml` | It has its first form again. The review did not run it. |
| One more quota per successor | Expected failure `replacement_does_not_multiply_the_quota_of_a_guarantor_group`: up to 81 shards for a quota of 48. It passes without the successor. |
| Mocks | They replace a killed validator again. |
| The two inverted tests of `outcomes.rs` | Kept. One checks that no receipt follows `Expired`, and full disks cannot store an exclusion. |
| A signer must be current | The extra slot depends only on injected clocks. It now ends at a start with no clock behind. |
| Hedge bound, early closing | 120 ms and 96 validators again. The hedge test keeps its slow validators in different groups. |
| Restart of a batch's recipient | Kept at 200 ms. It takes 165 ms, since a ping now follows only an unanswered query. No document promises 150 ms. |
| `overloaded`, the mocks' 8 s | Kept. The scenario sets the first, and the second only ends a wait. |

Random seeds 100 to 399 gave two failures, both of checks that were already strict: see `bugs/quarantine-releases-needed-predecessor.md`.

With seed 83, the black-box profiles `lottery`, `liars` and `liars-third` passed. `liars-batches` certified all its works in both of two runs. In the second, on a saturated host, 1 of 57 requests after a late TLS message got no reply in 8 s, which fails the profile. Its cause is unknown.

`seal_model.rs` explores lost disks, lost reports and successors with six and nine validators. Its check without liars also passed with nine.

## Tests that had not been seen failing

`stream_that_exceeds_the_reassembly_limit_at_its_timeout_ends_only_its_connection` and `exports_are_read_after_a_bundle_that_outlasts_the_timeout` fail with their fixes reverted. Rust's follower had no test of a failed fetch, and now has one. The exit status of an incomplete `audit` still has only its script.

## Tests that failed under load

Up to twelve copies shared two CPUs of a host with a load of about 90.

| Test | Failures |
|---|---|
| `idle_validators_detect_the_loss_of_the_quorum` | 1 of 51 before, 0 of 240 after |
| `moved_validators_are_reached_at_their_announced_addresses` | 0 of 51 before |
| `listing_of_a_long_history_is_split_into_requests_that_validators_accept` | 0 of 3, with its new timeout per step |

In the one failure, the validators never all connected. The test took ephemeral ports, checked them only for TCP and freed them before the nodes started, so any client could take one. That cause is inferred, because the test keeps no log. The second test could lose a port to another test while its node was stopped. Both, and Python's tests, now reserve ports below the ephemeral range until their process ends.

## Floods

The existing test sent most kinds a malformed request from eight keys, and counted only tasks. `overload/floods/memory.rs` floods each of the 40 public kinds from 32 keys with its longest request and with a valid one, and measures the heap. A new public kind fails it until it has a request there. It found `bugs/request-buffers-exceed-their-charge.md`.

Repair and a builder take under 1 s in every flood. A reader of segment shards waited about 7 s, in the same queue as the flood. That queue's timeout is 10 s, so more keys can probably make one validator refuse it. The memory of decoded requests with thousands of parts was not measured.

## Second review

The reviewer wrote none of the changes, and read them without running them. The review covers each changed or deleted line of the tests, invariants and checks from 41190ab to 6f74bcd that was not already judged. Changes that are not listed only follow an interface, reserve ports or add assertions.

| Test | Change | Verdict |
|---|---|---|
| Black-box `expiry`, refusals | A refusal is required after the deletion, and no longer at the expiry. | Weaker. The old check failed on 35 of 35 reads, and the promise was relaxed with it. The new readers test only the later bound. The old check should stay as an expected failure. |
| Black-box audits | An audit may be incomplete if a parent has expired and more than a third are down or damaged. | Weaker, with need. The exemption is narrow, depends only on injected faults, and follows the documented limit of expired roots. |
| Black-box `years` | One validator starts with `--records`, and gets a bootstrap peer before its wipe. Receipts are verified concurrently. | Weaker. Assertions and timeouts are the same, but two recoveries that needed no operator now get one. The old form should stay as an expected failure. The profile still fails one check. |
| `count_idle_tasks` | It returns the minimum of the old sample and an earlier one. | Weaker. It misses a task that leaks between the samples, which are up to four slots apart. |
| `test_matching_report_disputes_only_with_over_a_third_of_holders` | Four holders give the correct report, and a dispute only if refine is disabled. | Weaker. The case of three holders runs with refine, so it passes even if three holders dispute. It needs the same patch. |
| `validator_that_missed_a_rotation_drops_a_lying_peers_record` | It replaces an expected failure, compares all records and restarts validators that exit. | Same faults, seed and slot counts, and a stricter final assertion. Weaker in that any validator may exit any number of times, where the recorded cost is one restart. It shows a repair, not a rejection. |
| `disputed_package_no_longer_resolves_but_its_root_does` | Two tests replace it. One requires the correct report, and the other keeps both refusals. | As strict for the hash. Weaker for the root, which is now imported only after the dispute is resolved. That import should come first. |
| `nearest_peers_cannot_hide_a_dispute_from_an_importing_guarantor` | It expects a signature and `NoQuorum` instead of `Disputed`. | As strict. The faults are the same, and the observer fails a forged import or a wrong report. |
| `records_after_a_damaged_one_are_fetched_and_stored_again` | It also erases the tail copies. | As strict. It still asserts that records are lost and then stored again. |
| `small_files.rs` | Damage hits every copy, the format hash is new, and the limit is 15,050 operations instead of 10,050. | As strict for the new format. The margin is still 50, so one more sync per value fails. |
| `overload.rs` | A third backlog case may wait for one refine. Queues must be `Some`. | As strict as at 41190ab, since both existing cases keep their bound. The third is the workload of 5c6e8ca, whose bound was lower by that refine. |
| The testbed's disk estimate | 1,400 bytes of overhead per shard instead of 4,000 | Not a pass criterion. Fewer runs are refused. |
| Python's `test_follow.py` and RPC's `clocks.rs` | Tests that are newer than 41190ab were revised: a real deletion instead of a mock, two slow lookups instead of one, and guarantors compared by index. | No earlier check is lost. |

`count_idle_tasks` and the three tests after it were then tightened as the reviewer asked. The old forms of `expiry` and `years` are not kept yet. Both conflict with a fix: reads succeed until deletion because no clock proves an expiry, and a validator no longer takes a schedule from a sender that it cannot verify.

## Third review

Four testers, who wrote none of the changes, read those after 95cd0dd. Changes that are not listed were judged as strict or stricter.

| Test | Change | Verdict |
|---|---|---|
| `expired_dependency_is_verified_only_by_the_roots_of_two_thirds` | It lost its empty reply. | Weaker, and it hid `imports/test_refill_validates_false_mapping.py`. It is restored. |
| A burst in `report_budget.rs` | It expected three packages. | Weaker. A recent anchor needs four again, and the case of old anchors is an expected failure. |
| Black-box `years` | Its old form is the expected failure `schedule/test_lost_schedule_needs_operator.py`. | Weaker, since that form stops before its wipes. |
| `confirmed_record_is_kept_against_keys_that_leak_later` | It retires the authority key first. | Weaker. The current authority and two thirds of the validators can now change a record, which `schedule/test_confirmed_record_never_replaced.py` requires. |
| `follow/test_live_order_counts_later_exporter.py` | It accepts one more order. | That order is valid, and the script still fails on the old code. |
| `expired_parents_are_verified_after_refills_of_over_a_third` | It became an expected failure. | Weaker. A verdict from fewer holders could validate a false mapping. |
| `upgrade_of_all_validators_at_once_does_not_delay_deletion` | It writes the floor as 0.2.0 does. | As strict for an upgrade. Its old case is the expected failure `expiry/test_lost_running_times_delay_deletion.py`. |
| Black-box `faults.py` | It restores `identity` if no section has a copy. | Weaker, since the refusal to start is not asserted. |

## The repair of expired roots, and `outcomes.rs`

A tester who wrote none of these changes read them without running them.

| Test | Change | Verdict |
|---|---|---|
| `check_audit_after_refills` | With one validator down, it requires a verdict where it accepted a retriable error. | Stricter. `audit_is_retriable_while_a_silent_validator_could_confirm_a_root` keeps that error, with rewritten replies instead of wiped disks. |
| `expired_parents_are_verified_after_refills_of_over_a_third` | It must pass again, also with eight refills. | Stricter |
| `refilled_validators_do_not_confirm_one_of_two_roots` | One refill and five holders of nine, instead of two and four | Stricter. A counted empty reply still fails it, and so does a wrong copy. |
| `import_by_root_is_verified_after_refills_of_over_a_third` | It empties the refilled validators' replies. | As strict. The reader gets the same replies. |
| `slow_validators_do_not_block_the_imports_of_another` | Seeds 2 to 10 are a new expected failure. | As strict. It passes only with some schedules, so its pass shows no fix. |
| `submit_that_is_killed_after_the_guarantee_resumes` | It waits, with a timeout, until the package is listed. | As strict for what is promised, since `list` must have only certified packages. The wait precedes the resubmission, and all assertions remain. |

## Overtaken packages, faulty listers and the third proxy

A tester who wrote none of these changes read them without running them.

| Test | Change | Verdict |
|---|---|---|
| `test_report_that_expires_long_after_its_last_denial_is_an_error` | It also mocked the first stored slot as 1, until the followers' change was reverted. | As strict. That is the first retained slot of the mocked floors, so only the undecided report expires, and the assertion is the same. It does not cover the poll of running times. |
| `test_faulty_listers_hide_no_package` | The client ignores the order of earlier replies. | As strict. All faults and assertions remain, including that the mocks get at least three listing requests. |
| `validator_that_answers_only_the_sender_fails_the_ticket` | The validator is cut off from three proxies instead of two, with a ticket whose third proxy is not the sender. | As strict. A third proxy now serves missing validators, so the case needs that cut. The holders and the outcome are asserted as before. |

## No withdrawal for an invalid guarantee

A tester who wrote none of the changes of 44ca964 read them without running them.

| Test | Change | Verdict |
|---|---|---|
| `reports_of_a_manually_dropped_record_fail_no_read` | It became an expected failure, and keeps only the split of three of six. | Weaker, and an honest expected failure: the README lists it, and a failed set-up or a wrong listing still fails it. It accepts any listing error and stops there, so it no longer checks the follower, the denial or the invariants. The splits of four and five of nine are gone, and should return with a fix. |
| `certified_reports_of_a_dropped_record_fail_no_read` | A new expected failure | Honest about the listing, and in the README. Its later assertions require that the certified package is omitted and `NotFound`, although `certified_report_of_a_dropped_record_is_not_denied` forbids a denial. A fix must change them. |
| `reports_of_an_automatically_dropped_record_fail_no_read`, `certified_report_of_a_dropped_record_is_not_denied` | Their wait moved to `enable_repair_after_delay`. | As strict. The steps and assertions are the same. |
| `certified_report_of_a_dropped_record_is_not_denied_with_a_third_lying` | New | Stricter. It accepts any result but `NotFound`, and does not assert that the shards remain. |

## Python's concurrent reads

`test_concurrent_reads_wait_before_they_send_requests` failed in CI with a peak of 6 reads, where it required 8. A bundle read takes three of the eight permits. If the last one is slow, the small reads share the other five, and the peak is six. The client was right. A delay of 8 s in the tenth bundle's check makes the old test fail, and a slow event loop alone does not.

The replacement holds each read until the expected number are active, and requires the exact peak for each of the five methods. The mixed workload remains, with its results and a peak of at most 8. It passes with that delay. It fails with 7 or 9 permits, with one permit for a large read, and without the limit on small reads.

## Changes after 7ffcbd2

A tester who wrote none of these changes read them, up to the commit "Continue an upgraded retention clock from the earlier release's last run". Changes that are not listed only follow an interface, share a helper or add assertions.

| Test | Change | Verdict |
|---|---|---|
| `upgrade_from_a_release_without_a_floor_does_not_delay_deletion` | It allows 39 slots instead of 29 for the same cursor, and 18 in a new case with a fresh one. | Weaker by 10 slots, with need. The disks prove only slot 133, so the old limit left no slot for the deletion delay. Both cases must now delete by the same proven slot. |
| The two flood tests of `crates/rpc` | They repeat the flood until a refusal is `RateLimited`. | As strict for retry times and metrics. They no longer show that one burst reaches the limit, which the simulation's `overload/capacity.rs` does. |
| `package_sent_after_its_slot_is_late_on_the_dashboard_and_in_metrics` | It waits for a past slot with empty cells. | Stricter, since no slot is exempt |
| Four tests of `crates/client` | Virtual time and simulated links | As strict. They no longer cover a restart on a real socket, which `statuses.rs` does. |
| `list.rs`, and two tests of `statuses.rs` | Ports stay reserved. | As strict |
| `certified_reports_of_a_dropped_record_fail_no_read` | It requires that the certified package is listed, followed and found. | Stricter, and still an expected failure at the listing. Uncertified reports keep their assertions. |
| The two scripts of `checks/bugs/seeds` | Deterministic simulation tests replace them. | As strict for the causes. The open one is an expected failure, and in the README. |
| `test_concurrent_reads_wait_before_they_send_requests` | Exact peaks for each method, and at most 8 for the mix | Stricter |
| Python's fixtures, `wait_for_all_holders` and the waits for signers and confirmers | They wait for a precondition, with a timeout. | As strict. All assertions remain. |
| `test_faulty_listers_hide_no_package` | Hedging is off. | As strict. No honest lister can replace a slow mock. |
| The dashboard's `page.js` | Port 10080 is no longer allowed. | As strict. A devnet no longer selects it. |

The added tests use virtual time, mocks with a manual clock, or files and pipes without a deadline. None asserts a real duration. On four CPUs of a busy host, the four client tests passed 151 of 151 runs, and the five RPC tests 24 of 24. Thirteen changed or added Python cases passed in one run.

## Changes after 7ca1b54f

A reviewer who wrote none of these changes read them, and ran none.

| Change | Verdict |
|---|---|
| 99bd3376: the group's messages are stalled, and it is not isolated | As strict in its assertions. None of them shows that the other validators got no shard of a copy. |
| 346ee66c: silent endpoints replace stopped validators | As strict |
| ab3ee223: authorizers are counted without tagged entries | As strict for authorizers. A leftover quota entry would pass. |
| 8818344b, aae9832c: failing disks make the dashboard's uncertified packages | As strict for the page. "Unreachable from here" is now required of an idle slot, and the test of attempts no longer has unreachable validators. |
| a18b5799: the rollup and sabotage tests | As strict |
| a18b5799: `slow_programs_of_an_earlier_core_do_not_block_the_next_core` is deleted | Weaker. Two tests cover the scheduler and paused workers separately, but neither has a validator pause a real PVM worker. |
| ead592d8: the variant with a liar is an expected failure | As strict. It must fail by an assertion, and its preconditions raise another error. |
| 293ab868: `repeated_keys.rs` lacks the repair rate of 1,023 validators | Weaker. Its polls now run at a small network's rate, and no setting lowers that. |
| 293ab868: `expired_parents_beyond_the_matching_rate_are_verified` lacks its rate limit | Weaker. Root repair now runs at full speed, so the name no longer applies. |
| 293ab868: the other edits | As strict, or stricter. The assertion on `reconstruct_shard` went with that function. |

## Tests that the ledger's traffic changed

A tester who wrote none of these changes read them, and ran none. The tester is a model.

| Test | Change | Reason | Verdict |
|---|---|---|---|
| `clock_of_the_builder_is_advanced_or_named_as_the_cause` (95d0e4a4) | The receipt may have the report of any of three anchor slots, instead of the first. | It failed 10 of 17 seeds. If the first anchor's slot is not closed at the first search, the next search is two slots later. | Weaker, with need. It no longer detects an anchor that is one or two slots later than necessary. |
| `slow_validators_do_not_block_the_imports_of_another` (95d0e4a4) | One of the seeds 1 to 10 must pass, instead of seed 1. The expected failure covers the same seeds. | It fails 5 of 10 seeds by a known issue, and the ledger's traffic made seed 1 one of them. One `Path` kept 46 MB/s for four rounds although its measured peak was 121 kB/s, because `Window::record_round` ignores the loss of packets sent before `decreased_at`. | Weaker, partly without need. A regression from 5 failing seeds to 9 passes both tests. A minimum of 3 passing seeds would detect it. The expected failure is as strict. |
| `bundle_shards_travel_during_refine_and_no_shard_travels_twice` (b5b9530b) | It runs 4 seeds with the mean job latency, instead of one with random latency. | See [the ledger's entry](ledger.md#tests-that-depended-on-their-seed). | Stricter in seeds, with the same assertions. Weaker in timing, with need: it no longer detects a duplicate shard that only unequal job latencies cause. |
| `each_guarantor_fetches_a_third_of_the_imports` (b5b9530b) | It runs 7 seeds with the mean job latency. All must pass on the path `Any`, and 4 on the path `Shards`. | See the same entry. | Stricter in seeds on `Any`, but without unequal job latencies. Weaker on `Shards`, partly without need: 3 seeds have no bound on the arrival time or the fetched count. It still depends on its seeds: if 4 of 42 fail on `Any`, a change of the random numbers fails it about half the time. The other callers of `check_arrival` are as strict. |
| `start_does_not_read_the_history_again` (c4da41ec) | A start with 500 packages must cost fewer than 200 more reads than one with 100. Before, a start with 200 had to cost fewer than 100 reads. | A start also reads the ledger's open slots. | As strict for growth, at half a read per package. Weaker for the constant cost, partly without need: it has no bound now, so a rescan of a fixed number of slots can pass. |

`two_slow_members` failed 6 of 17 other seeds, because of [ties between the members](saturation.md#deferral). The slow group's fourth or fifth package ends as `Overloaded` at the 30 s timeout, mostly in the case `[85, 85, 85]`.

## Budgets, chains and the ledger's fixes

[A second reader's verdicts](bugs/review-of-budgets-and-chains-leads.md) cover the tests that those changes touched. The next section has the verdicts on the three changes below.

- **`upload_reaches_the_end_of_the_chain_with_or_without_the_middle` lost its case `Lying`, which is weaker.** Other traffic moved its one seed to 2.70 transfer times, against a bound of 2.5. Seeds 1 to 10 gave 2.70, 2.34, 2.33, 2.39, 2.39, 2.58, 2.30, 2.48, 2.28 and 2.27, and with mean job times nine gave 2.6 and one 2.71. The cause was not traced, and no earlier commit was run with those seeds. A guess is that the early shards of the other two guarantors share the link with the second copy. The bound is unchanged: a passing test requires it of their median. After later changes to the traffic, the first late seed is 38, with 2.59, so the expected failure requires it of seeds 1 to 100.
- `an_outage_gives_503_and_never_404` now waits for a 404 before the outage. On a saturated host the validators had not synced by then, and the 503 named that reason.
- `signal_two_assurers` now waits until the process has stopped. On a saturated host a put got 200 after two of six validators had been sent SIGSTOP. The likely cause is that other threads run until one has taken the signal; that was not confirmed.

## The switch's checks and the gate's seeds

A reviewer who wrote none of these changes read their commits. The reviewer is a model, and ran only the expected failure of the lying middle. The review covers the changes that the section above, [the switch's checks](switch-checks.md), [the gate's seeds](gate-seeds.md) and [the review of the switch's tests](bugs/review-of-the-switch-tests-leads.md) list, and five others that it met. It is not a reading of every test that has changed since 7ca1b54f.

### Weaker without a reason, at least in part

| Test | What is lost | Now |
|---|---|---|
| The lying middle (7f4a83ba) | The median passed with four late seeds of ten, although at most two were ever measured. | **Tightened** to eight of ten, as `eight_of_ten_uploads_bypass_a_lying_middle_in_time`. Seeds 1 to 37 are in time in the development build of the release's CI. All ten would fail after about one in five changes of the traffic, and the expected failure keeps that requirement. |
| The random check of `follow` (1c261fc9, 348726b0) | One false claim over CE 219 exempts every existing forgery. The stated reason covers only the claimed hash, and only while too few others answer. | Open. The observer would have to match each reply to its request. Correct reports are never exempt. The builder guide now states the omission. |
| The black box's `years` (row 10) | Every validator gets `--records`, where just over a third suffice. | Open. The profile fails, so a change could not be confirmed. |
| `full_set_of_unsure_reports_does_not_keep_a_slot_open` (row 16) | No test reaches the bound of 65,536 candidates. | Open. It needs a new test. |
| Reports of a dropped record (row 1) | Seven tests replace the deleted ones, but not the case of two liars, and `test_fork_is_never_repaired` certifies nothing before its fork. | Open |

### Weaker for a stated and valid reason

| Test | What is lost | Why that is valid |
|---|---|---|
| P1's time lag (365adab9) | A signer may lag by the length of past outages. | The guarantees state that limit. The allowance needs more than two thirds out and slow clocks, and the product's own status can only lower it. |
| Invariant 8's wait (e4f8c0a3) | Receipts with faulty assurers get 40 slots instead of none. | All other receipts had that bound, and no document promises less. |
| Invariant 4 | A holder also counts once its scan finds the shard. | An interrupted append can be durable. The scan is product code, so a scan that invents a shard would pass this invariant. |
| `follow` and receipts (86f0bc3b) | A false report may be omitted before the correct one has its event. | The old check required one hash twice. The report with the receipt is still required. |
| `schedule_that_every_validator_has_lost_…`, `years` (61291936, 4ec3cdba) | They set `lost_predecessor`, and the first no longer starts before a takeover. | The operator guide has that step. The first case depended on a race. |
| The three upgrade tests (efd607b1) | No upgrade in batches from e1ce96c or 6912f48 | The changelog withdraws it, so this is a loss of the product. The test of their directories gained reads of every shard, a fetch and a submission. |
| `test_excluded_parent_import.py` (db872716) | The client of 0.3.0 | The changelog says that its `Expired` ends. The assertions on imports and audits are the same. |
| `test_file_round_trip` (d0cc303c) | The callback's signatures may differ from the receipt's. | Any pair is valid. The reports are compared, and the CLI verifies the receipt. |
| `liars-expiry` (4ec3cdba) | Its mocks are a quarter instead of a third. | A third that does not vote halts the ledger. It still does not reach its fault, so it shows nothing yet. Its guard fails, as it should. |
| `subscription_from_an_expired_slot_…`, the black box's `expiry` (61291936, 4ec3cdba) | The product, and not the clock, says when retention has ended. | A halt delays that end. The simulation's invariants check `retained_start`. |
| `follower_that_has_started_before_its_first_slot_…` (0afcfd3a, dadbd192; not listed) | The expiry may take three slots instead of one. | The ledger's running time can be behind the clock. |
| `upgraded_successor_assures_its_shards_without_its_predecessor` (row 6) | It first waits up to two slots for signing. | A starting validator now waits for a quorum's heads. |

### As strict or stricter

| Test | Note |
|---|---|
| `sender_without_a_quorum_does_not_probe_…` (61291936) | Each reply must match one scheduled probe, or be a slot after the previous one. |
| `an_outage_gives_503_and_never_404`, `signal_two_assurers` (11174e33) | They wait for a precondition, with a timeout. |
| The random quota check (1c261fc9, c40de102, 348726b0), and the three tests of row 5 | A successor's limit is at most the old one. The tests now require exact counts on disk. |
| Invariant 8's exemption (row 8) | It needs a lost shard. |
| Row 3 | The simulation's test corrupts CE 205 until the expiry, and requires the error. The system test has no guard that a follower was paused before it printed. |
| Rows 6, 9, 11, 13, 14, 15 and 17 (0df42a18, d4642661, 9bd7ccb4) | Each is changed as proposed. |
| `two_slow_members_divide_the_packages` (17a6bd94) | Four seeds instead of one |
| `check_handover_of_invalid_encoding` (e4f8c0a3; not listed) | It requires the exact set of assurers, and every stored shard. |
| `uncertified_honest_copies_of_its_segments_root_…`, `slot_that_expires_before_its_listings_arrive_…`, `false_quorum_from_a_co_guarantor_…` (17387dbe, e4fbde51, 51cec3be; not listed) | Their faults changed so that they reach their cases. The last now bounds a guarantor's reply instead of the client's round trips. |

## The last changes before 0.4.0
A reader who wrote none of them judged these.

| Test | Verdict |
|---|---|
| `guarantors_of_unequal_speed_keep_choosing_alike` | **Weaker for one run:** 14 receipts with one seed became a mean of 14, and at least 13, over six. Twelve seeds give 176, and gave 180 once. |
| The clock that invariant 6 counts at a restart | It had lost its condition on the wall clock, which is restored. |
| `test_restart_after_upgrade_blocks_successors.py` | **Weaker:** it sets `lost_predecessor` and waits 110 s in place of 45. Its rollback is now an expected failure and a known issue. |
| `test_mixed_group_refuses_long_upload.py`, `test_first_upgraded_validator_loses_schedule.py` | The same assertions, without the releases that no longer upgrade in batches |
| `test_complete_without_late_certificate.py`, `test_online_verify_accepts_forgery_in_outage.py`, `predecessor_that_invents_undecided_entries_…` | As strict, with another setup |
| `test_delivered_omits_reachable_validator.py` | As strict. Only its control is relaxed. |
| `test_queued_reads_fail_submission.py`, and the lying leader of the random seeds | Stricter |

## The first fixes after 0.4.0
An independent tester, who wrote none of them, judged these by reading.

| Test | Change | Verdict |
|---|---|---|
| `test_gateway_repeats_expired_result.py` | The writer has `--no-strict-nodes`. | As strict. The default now refuses the put with a slow clock, and the flag keeps the cached result reachable. |
| `test_linker_miscompiles_match.py` | It accepts exit 1 if a result is printed. | As strict: the same assertion on the outputs. |
| `test_slow_readers_evict_each_other.py` | The same, for its setup with an invalid program | As strict. |
| `test_blackbox.py`, `releases.txt` | CI upgrades from both releases. The guide's profiles name 7ca1b54f. | Stricter in CI. The guide's profiles keep their old release, so none covers 0.4.0. |
| `programs_and_their_errors_are_certified_and_audited` | It requires exit 1, the message, and a verified receipt. | Stricter. |
| `restricted_host_logs_one_message_…`, `failure_to_start_a_worker_…` | "processes" moved from the fallback to the failures, with `EPERM`. | As strict as the fix allows: the fallback was the bug. |
| `new_reader_gets_the_whole_history_…` | Slot 0 expects 143 packages, not 3. | Stricter; the old value was the bug. No test has a late archive with two cores or under load (two finds). |
| `validator_with_an_unreadable_log_votes_again` | Moved to `ledger_disks.rs`, with two more slots before the check | **Slightly weaker, as the fix requires:** it may not vote at the height whose votes are unknown. A new test requires that abstention. |
| `unreadable_block_shortens_the_log_…` (now `discarded_block_…`) | It passes `Discard`. | As strict: the same cases and assertions. |
| `votes_after_an_undecodable_record_…`, `acknowledged_items_survive_…` | They pass `Keep`. | Unchanged. |
| Two tests of `ledger_recovery.rs` | A closure became `is_precommit_vote`. | Unchanged. |
| `test_gateway_confirms_skipped_batch.py` (new, changed by 2b9edc2a) | The network is ahead, in place of a slow gateway. | As strict, and closer to the bug. |
| `open_streams_count_against_the_buffer_limit` (new, changed by cb03ca7a) | Counts halved for 16 KiB | As strict. |
| The other modified files | Only added tests, imports, `pub`, or a fixture field that is off by default | Unchanged. |

A developer who wrote none of the later changes judged these, also by reading.

| Test | Change | Verdict |
|---|---|---|
| The black-box profiles with schedule changes | The authority has `--ignore-incomplete-successors`, since their faults would now defer the planned replacements. | The same faults, slots and checks, but **no profile uses the default deferral any more.** |
| `dispute_over_a_mapping_stays_unresolved_after_a_long_chain` | It expected a resolution, and now `Disputed`. | The old result was the bug. |
| `receipts_verify_against_the_records_file_with_the_same_fields` | It passes `--offline`. | As strict. It would otherwise dial the fixtures' addresses. |
| `test_receipt_stays_out_of_final_order.py` | It runs `proof`, which offers the receipt, before it waits. | **Weaker than the reproduction,** which requires certification without an offer. That is a known issue. |
| Eight bounds on the time of deletion | They [moved](bugs/monotonic-jump-deletes-early.md) by the added delay. | As strict as that delay allows, by the table of their author. |

### The start of the CI's run at full count
On a host whose hypervisor withheld 20 to 55% of the CPU time, 1,023 validators did not finish their handshakes within the testbed's 81 s, so the scenario never began. That happened in both runs of the new code, and in the one of e94e9b63. `test_invariants_hold_at_full_count` now passes a `--start-time` 220 s ahead. Its slots, load, seed and invariants are unchanged, but it no longer shows that a start takes at most 81 s. `test_scenario` still does.

An independent reader called that justified, and proposed to extend the time only by the measured steal time. The same reader judged the upgrade from 0.4.0 weaker than possible: it submits through that release's command line, and never builds its Python client.

### A retired stream kind
`unknown_stream_kind_and_wrong_role_are_refused` used CE 243, a kind of 0.3.0 that is now the request for the fault status. It uses CE 239, which is also retired. A request of 0.3.0 on CE 243 is now refused as malformed, not as unsupported. A kind that no release has used would be better.

### The holders in a halt
The last assertion of the dashboard's new test "a package does not expire during a halt" failed in its first run in CI: `status` gave `null` where the page showed 4 of 6. By reading, `sync_retention` gives up after one request's timeout, which a dead validator can use up, and the clock then calls the package expired. The assertion was an expected failure until [the fix](bugs/status-lacks-holders-in-halt.md).

### The run at full count on a starved host
With the later start, and about 40% of the CPU time withheld, the new code gave 1 receipt for 3,060 packages. e94e9b63 gave 57 in its first seven slots on the same host, where 2,380 were offered. The test already needed 32 CPUs. It now skips if the hypervisor withheld over 15% of the demanded time, and only the start or invariant 6 failed. Any other invariant still fails it. **That is weaker on such a host, nobody else has checked it, and the test has not passed on this code.**

An independent reader, a developer who did not write it, judged that skip by reading the test and the checker, without a run.

- **With at most 15% withheld it is as strict,** apart from the later start.
- **It hides no reported violation of another invariant.** The testbed prints a `FAIL` line for each failed check, and a validator that exits fails the start with another message.
- **It does hide their absence of evidence.** A skipped start checks nothing, and a run with one receipt checks invariants 5 and 7 on about one package. CI's host is always above 15%, so there the test cannot show overload, which is its stated purpose. A regression that saturates the CPUs is skipped like a slow host.
- **A starved host can still fail it without a bug.** A check without items fails, so a run with no receipt fails invariant 5. Invariant 7 also requires certification within 40 block intervals, which needs CPU time.
- **A stricter form** would not skip. It would multiply `--slot-ms` and the time to start by a factor that follows from the withheld share, and require every invariant, the sixth included. The factor is unmeasured. It is above 1 / (1 − share), because e94e9b63 gave 2% of its receipts with 60% of the CPU time.

## The dashboard's tests after the refusal by CI
"a refill degrades the network, and does not change the state of a certified package" failed in CI: for 120 s the details lacked "Certified, timing unknown. The ledger has certified it." CI's report cut off the text that they had, so `waitForText` now prints that first.

**The failure did not recur** in 36 runs of the test, or in 218 further refills, on two shared CPUs and at a high priority. By reading, two causes remain. The first is a fault of the test: the page has that sentence only below a quorum of holders, and a refilling validator regains its first shard at once, whatever its `repair_mbit`. The test assumed that this is never the oldest package's. Nothing promises that, since repair starts with the guarantees that it has so far. The package that was first had 5 or 6 holders within seconds in most of those refills. The second cause would be a validator that lacks the ledger's decision after a restart, which no lookup showed. The new test fails on that one too.

| Test | Change | Why |
|---|---|---|
| a refill degrades the network | It looks up nine packages, not one of five. Each must be "Certified, timing unknown", and one must have the ledger's sentence. `status` and the metric must reach 4, where their first value had to be 4. | It holds for any order of repair. A slow holder can miss one poll. |
| the fewest holders, the backlog and its remaining time | 4 MB packages, not 1 MB. The values of `status` are asserted on the first result with 12 live validators and a remaining time, and the metrics must become positive. | The backlog lasted 64 s, which is less than one timeout. A rate exists only within a minute of a commit. |
| Both | A large package that expires is replaced. | One did, when this host stalled for its whole signing window. |
| a core that refuses packages; an overload outlasts its rotation | 20 small packages against `packages_per_slot = 1`, not 14 of 8 MB against the default | The host had to move 224 MB in 13 s to exceed the budget. On a busy one nothing was refused, and the second test failed. |

A refill of a recoverable package cannot be stopped from outside while its validator counts as working. So both backlogs are instead larger than `repair_mbit = 1` lets a validator fetch within the tests' timeout.

### Three new tests of the CLI
Two of them failed on two CPUs that it shared with three other networks, on a host with a load above 100. Only their setup changed.

| Test | Change | Why |
|---|---|---|
| `receipt_and_proof_of_a_retired_roster_…` | A horizon of 40 s, not 4 s. It repeats `proof` until that succeeds. | The schedule ended before the first further record was final, in 2 of 8 runs. In another, the receipt preceded the first block. |
| `unread_reply_counts_towards_max_gets`, and as a precaution `text_of_an_archive_reaches_no_reply` | They repeat their one put after status 503. | Only four validators had confirmed in time that they were synced. |

Two tests with an earlier setup also failed under such load, and are unchanged: `programs_and_their_errors_are_certified_and_audited` in 3 of 26 runs, and the dashboard's "a core without two guarantors is stalled" once. Overloaded guarantors refused their packages until they expired.

## The second reader's verdict on af91460f..32abc1a0
An independent tester judged these by reading. The refill test now has the assertion that it asks for. The waits for the two metrics of the backlog remain.

### "The dashboard's tests after the refusal by CI"

| Test | Verdict |
|---|---|
| a refill degrades the network | **Stricter for the state, weaker for the counts.** Nine packages must be "Certified, timing unknown", each tied to its hash, and `details.js` prints the ledger's sentence only below a quorum of holders, so requiring it of one is right. But `status` and the metric now have 120 s each to show 4 once. A wrong first value passes, **also one above 4, which is a false assurance** and which the stated reason (a slow holder misses a poll) cannot cause. Fix: assert `<= 4` on every value inside both waits. |
| the fewest holders, the backlog and its remaining time | **As strict, with one small loss.** `fewest_holders !== null` is stricter, since `Number(null) < 12` passed. The bounds are still asserted on the first complete result. `live_count === 12` and the four metrics are now awaited for 120 s, so a metric that is wrongly 0 for a while passes. That is justified for the two remaining times, which need a recent commit, but not for `missing_bytes` and `network_missing_shards`. |
| Both: an expired package is replaced | **Acceptable.** Only that error is retried, and submission is not their subject. An expired attempt can leave a stored guarantee, so `missing_shard_count <= 3 * MISSED_PACKAGE_COUNT` could fail falsely after a replacement. |
| a core that refuses packages; an overload outlasts its rotation | **As strict.** The assertions are unchanged. They no longer reach `RateLimited` through the byte cost at the default budget, only through the count. |
| `ledger.test.js`, `page.js` | Stricter: a `todo` became an assertion. `waitForText` changes only its message. |
| CLI: `receipt_and_proof_of_a_retired_roster_…` | **As strict for its subject.** It no longer shows that `proof` succeeds at once after a receipt. |
| CLI: the two tests of `nitro.rs` | **As strict for their subjects.** Only 503 is retried. `text_of_an_archive_reaches_no_reply` now stores through the put route, not `store_message`, which the journal does not say. |

### Simulation, ledger and other existing tests

| Test | Verdict |
|---|---|
| `invented_entry_does_not_list_the_package_of_another_core` | **Same assertions, on a narrower setup.** The old entry had no holder and was forwarded late by one liar, so it was undecided only because no block listed it again. Now 3 of 6 claim it, which is beyond the fault bound but gives the same `Undecided` event without depending on timing. It uses a hook in place of the wire. `forwarded_entries_of_unsettled_slots_are_not_listed` covers the refusal, and the unchanged `report_that_only_some_voters_hold_is_forwarded_and_dropped` covers forwarding. The change is recorded only in the bug's file, not in `changed-tests.md`. |
| `sync/restarts.rs`, `delay_timers` 60/67 ms to 64/71 ms | **Stricter** (stalled 90.1% for 89.6%, and its commit says that the load monitor's samples missed the old period). It is a change of a fault test's timing that `changed-tests.md` does not list. |
| `split_statements.rs` (`lead_round`) | **As strict.** The random draws of other cores are unchanged, and core 300 gets a bare quorum. |
| `recovery/lookups.rs`, 128 + 1 to 80 + 1 requests | **As strict as a count**, which is still exact. It records a smaller sample, whose safety `fast_validators_without_a_certified_report_…` checks on one seed only. Not listed in `changed-tests.md`. |
| `recovery/cluster/server.rs` | `get_complete_end` returns 0, so no test of that crate takes the new shortcut for a closed slot. |
| `repair/collection.rs`, `queue.rs` (unit tests) | As strict; one more assertion. |
| `scans.rs`, `tickets/fixture.rs` | Helpers were extracted without a change of behavior. |
| `random/episodes.rs` | Stricter: restarted validators must assure. |
| `correct_leaders.rs`, `round_rules.rs`, `slow_leaders.rs`, `silent_holders.rs`, `status.rs`, `imports.rs`, `repair.rs`, `failures.rs`, `long_history.rs`, `delivery.rs`, `test_files.py` | Only additions. |

3cc00d00 landed after this reading. It only adds a unit test to `repair/queue.rs`, and an argument to its harness.

## Longer slots at full count on a starved host
`test_invariants_hold_at_full_count` now runs with slots of 18 s if the hypervisor has withheld over 15% since the host's start, as the reader above proposed. On such a host it then passed with every invariant and all 3,060 receipts, where it had been skipped. The skip remains for a host that is still too slow. With its slots of 6 s, af91460f passed three runs of three on an idle host, as did e94e9b63, with 734 and 730 CPU-seconds at the median, and a p99 of 933 ms against 806.

## Changes with the fixes of the ledger's limits and of the clients
| Test | Change | Second reader |
|---|---|---|
| `test_other_core_commitment_stalls_late_node.py` | Its gateways get `--strict-cores 0`. The original still fails, and no default can pass it without changing the verdicts of existing commitments. | An independent tester: as strict, and the argument holds. Chains without the option stay exposed. |
| `test_gateway_confirms_skipped_batch.py` | It passes a block hash that is not zero, which now means a poster's own check, and skipped the rule that it guards. | That tester asked for it. |
| `complete_entries_survive_truncation_at_any_length` | It expects an entry that lacks only its line feed. | See below |
| `jump_of_the_monotonic_clocks_deletes_nothing_early` | It waits 16 slots for the deletion, and not 8, since the jump no longer counts. | See below |
| `series_of_authority_blocks_hides_no_final_block` | It also stalls the new request for snapshots. | See below |
| Two mock tests of `schedule_conflicts` | They name their only source as a bootstrap peer. | See below |
| `window_follows_the_delivered_rate_and_always_admits_the_oldest` | It expects a busy link while a backlog waits. The idle case is in another test. | See below |
| `full_disk_bounds_the_buffer_and_leaves_a_gap_…` | Its gap starts one block later, because a full buffer now keeps one more block. | See below |
| The model's larger bounds | The row without liars no longer expects the outcome "dropped". | See below |

### An independent reader of those changes
| Test | Verdict |
|---|---|
| `gateway/test_other_core_commitment_stalls_late_node.py` | **Weaker in its setup, with the same assertion.** Only the reading gateway gets `--strict-cores 0`, so both of its answers are now 418. The argument that no default can pass holds, and no earlier promise was withdrawn. But a chain with `--strict-from` alone still stalls, and that case has lost both its expected failure and its row in the README's known issues. Keep the original as an expected failure beside the new one. |
| `client_waits_only_twice_for_the_stopped_rosters_of_twenty_pages` | **Weaker in its setup, and a promise was weakened with it.** The bound of 25 s is unchanged, but the only source is now a bootstrap peer. The test used to show that one remaining validator of `network.json` suffices. The operator guide now asks for bootstrap peers before two thirds have left, and not before the last one leaves. The README lists that regression with two expected failures, and a new test covers remaining validators that have the proofs. |
| `only_source_of_old_pages_misleads_no_client_about_a_later_page` | **As strict for safety, and weaker for liveness** in the same way. The liar is now a bootstrap peer, which gives it more trust, and the client must still get the true schedule. |
| `jump_of_the_monotonic_clocks_deletes_nothing_early` | **Weaker.** The upper bound has moved by eight slots, which is justified because the jump no longer counts. The lower bound has not moved, so the accepted interval has grown from 8 to 16 slots, and by reading the test would pass without the delay of deletion that it was written for. That delay is still needed if a leader lies after a jump. Only the record count of `failure_mode_10_expiry_under_load_delays_no_assurance` was seen to pin it. Assert that the shards remain at `expiry_slot + 15`. No promise was weakened. |
| The random scenario: `exceed_quota` (not listed in the journal) | **As strict below seed 100, and weaker in frequency from there on.** The episode is skipped if `packages_per_slot` exceeds 8, which holds for about 59% of those seeds, so the default of 48 is never flooded. It ran only with a budget of 2 before. No promise was weakened. |
| `snapshot_requests_of_one_validator_do_not_delay_those_of_another` and `validator_that_is_one_block_behind_gets_no_snapshot` (not listed) | **Unchanged, but weaker in effect.** They send `GetUpdate`, which validators now use only with peers of 0.4.0. They do not cover `GetUpdatePart`, which has its own branch in the server. Run both with each request. No promise was weakened. |
| The random scenario: budgets, state limits and ledger episodes (not listed) | **Stricter from seed 100 on.** Earlier seeds keep their configuration. `fixed_seeds_break_no_promise` runs seeds 0 to 4, so it reaches none of the additions. |
| The simulation's `get_group_quota` (not listed) | **As strict.** It gives the former value for a budget of 2, and otherwise scales with the budget. The tolerance of the check is unchanged. |
| The simulation's ledger checker, `ClusterConfig`, the ledger's `fixture.rs`, `node.rs` and `correct_leaders.rs`, and the testbed's recorder (not listed) | **As strict.** They gain state limits, a flag or visibility, and the defaults keep the former behavior. The checker uses the same limits as the validators, and no invariant was removed. |
| `gateway/test_gateway_confirms_skipped_batch.py` | **As strict.** A block hash of zero now skips the rule that this test guards, so the other hash is necessary. |
| `recover_payload` in `checks/support/gateways.py` (not listed) | **As strict.** Its default is still zero. That is correct for the poster's check, and has no effect on `test_store_error_text_drops_nitro_batch.py`, whose reader has no strict rules. |
| `series_of_authority_blocks_hides_no_final_block` | **As strict.** It stalls the new request in place of the old one, and not both as the journal says. It still asserts that the validator is behind, so an ineffective stall would fail it. |
| `complete_entries_survive_truncation_at_any_length` | **Stricter.** It still compares exactly at every length, and now requires an entry that lacks only its line feed to survive. |
| `window_follows_the_delivered_rate_and_always_admits_the_oldest` | **As strict.** One exact value follows the new definition of a busy link. A new test asserts the idle link, and the end of the busy state after 4 s. |
| `full_disk_bounds_the_buffer_and_leaves_a_gap_that_is_unknown_until_it_is_filled` | **As strict.** The gap is still compared exactly, and its outcome must still be unknown. The buffer's bound has grown by one block on purpose. |
| The model's `check_config` | **As strict.** The outcomes are still compared exactly, so a configuration without liars must now lack "dropped". The safety assertions are unchanged, and only one row of an ignored test has no liars. |
| `chain_fills_an_uplink_that_needs_eight_seconds_for_a_block` and `jump_of_the_monotonic_clocks_ends_no_reads_early` (not listed) | **Stricter.** They are no longer expected failures, and their bodies and limits are unchanged. |
| `silence_of_the_known_validators_lets_no_retired_key_mislead_a_client` (not listed) | **Stricter.** It is no longer an expected failure, and its body is unchanged. Its fix strengthens the promise for clients, but weakens one for validators that have a block: exactly a third of the keys can now mislead them, where more than a third were needed. The README says so, and lists no test for it. |
| The 24 other system tests that have left the README's known issues (not listed) | **Stricter.** Each file still exists unchanged, and must now pass. No existing test was deleted or newly ignored, and no scenario file has changed. |
| `trust_ends_one_period_after_the_time_of_the_last_head` (not listed) | **Stricter.** It adds a check of a header from the future, and advances the time by the same total as before. |
| `strict_rules_leave_no_certificate_without_a_verdict`, `Exporter::check_usable` and the chain journal's test of removed descendants (not listed) | **Stricter.** Each keeps its assertions and gains more. |
| The other unit tests of the chain journal, and those of `report_budget.rs`, the gateway's `reader.rs` and the archive's `s3.rs` (not listed) | **As strict.** They follow changed signatures with equivalent arguments, and expect the same values. |
| `serve_records` and `run_with_rate` (not listed) | **As strict.** Each delegates to a more general function with arguments that change nothing. |
| The mutation "list a backlog first" in `checks/ledger_mutations.py` (not listed) | **As strict.** It removes the same statement under its new variable name. |
| `checks/entry_size.py` (not listed) | **As strict.** It measures sizes, and only limits its budget to what the ledger can list. |
| All other changed test files, including `python/tests/test_chain.py` | They only gain tests, imports or modules. These verdicts cover 6e374812..4dcc02b3 by reading, and nothing was run. |

Two of its verdicts were acted on. The original of the gateway's test is an expected failure again, as `test_other_core_stalls_chain_without_strict_cores.py`. The test of the clocks' jump now requires the shards until slot 15 after the expiry. Its other requests are open.
