# Rust tests that could fail now and then

A reviewer read the tests that use real time, threads, sockets or processes, and ran the test binaries repeatedly on 8 CPUs of a host with a load of 60 to 270. Ten tests changed. No cause was in the product, and no limit or workload was reduced.

## Changed tests

| Test | Cause | Now | Fails if |
|---|---|---|---|
| `each_refusal_has_a_retry_time_and_is_counted_for_its_core`, `refusals_of_a_flood_are_in_the_metrics_of_their_core` | A lead whose timers lag by about 10 ms refuses a flood as `Overloaded` before its rate limit applies. The first test failed so once in four runs. | The flood continues until a refusal is `RateLimited`. The metric must still equal the count of those. | The node counts `RateLimited` as `Overloaded`. |
| `package_sent_after_its_slot_is_late_on_the_dashboard_and_in_metrics` | It assumed that the first survey finds the peers synced. After a slow start the other core's cell was `stalled`, in two runs. | The anchor is a past slot whose cells are empty. The first slot is no longer exempt. | A cell shows another core's packages. |
| `dead_group_is_outlasted_by_resubmitting_after_the_rotation` | Its steps must fit a signing window of a few seconds. It failed in two runs. | Virtual time | Guarantors refuse anchors of the previous rotation. |
| `work_is_anchored_again_after_its_guarantors_restart` | Three restarts and the submission must fit one slot. It failed once. | Virtual time | A restarted node signs any anchor. |
| `authority_that_lost_its_file_continues_and_hands_over` | It expects certain epochs, which last 1 s. It failed in two runs. | Virtual time | The authority omits `next_authority`. |
| `restarted_guarantors_refuse_a_conflicting_report_for_resubmitted_bytes` | A guarantor whose timers lag refuses an old package as `Overloaded`. Found by reading. | Virtual time | The signer ignores its log's conflict. |
| `each_window_is_printed_before_the_next_is_listed` | It freed ephemeral ports, and wrote a history before its nodes bound them. Found by reading. | `reserve_address` | Not tried: only its ports changed. |
| `guaranteed_package_that_a_quorum_excludes_ends_as_expired`, `subscription_outlasts_lookups_that_fail` | They freed the ephemeral ports of stopped nodes for seconds. Found by reading. | The sockets stay bound. | Not tried: only their sockets changed. |

Each fault in the last column was injected, and failed its test. The four tests in virtual time keep their parameters, assertions and real files, and use simulated links in place of loopback. They passed 202 of 202 runs.

With these changes, 32 threads and a load of 15 to 90, the integration tests of `cli` and `client` passed four of four runs, and those of `rpc` and `testbed` three of three. Those runs omitted `websocket_stays_open_during_a_slow_upload`, which is unchanged and takes 62 s. Two earlier runs, of `rpc` and `cli`, were ended after a disk stall of minutes.

## Tests that still need a host with spare CPUs

Their schedules are real time by design, and they are unchanged.

| Test | Needs |
|---|---|
| `proxies_that_omit_a_validator_violate_invariant_4` | Tickets are verified at idle priority, within a window of a few seconds. |
| `smoke_split_over_three_hosts_merges_into_one_report` | Calibration and the mesh must fit 10 s. In 66 separate starts the mesh took at most 1.3 s after the last host, so the two failures are attributed to starvation. Their logs were not kept. |
| `slow_programs_of_an_earlier_core_do_not_block_the_next_core`, `follower_skips_false_reports_of_the_next_height_and_of_a_far_one` | A package must be certified within a signing window of 500 ms slots. They failed only at a load above 170. |

### Later changes to those four

| Test | Now |
|---|---|
| `follower_skips_false_reports_of_the_next_height_and_of_a_far_one` | Virtual time, with the same parameters and assertions. The example takes its client as an argument. |
| `slow_programs_of_an_earlier_core_do_not_block_the_next_core` | Replaced by two tests. In virtual time a program runs inline to its end, so no worker is ever paused. `program_of_an_earlier_core_does_not_delay_the_current_one` already checks the scheduler in the simulation, and `paused_workers_do_not_block_another_program` checks real workers without a signing window. No Rust test has both together. |
| The two of the testbed | Still real time: they test its processes, which a simulation would replace. CI runs them on an idle host. |

## The simulation

Two runs of its 626 tests, with three and four threads, gave the same message digest for each of the 756 calls of `simulate`. Tests that use `#[tokio::test(start_paused = true)]` have virtual time, but Tokio's generator is not seeded in them.
