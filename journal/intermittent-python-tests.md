# Python and dashboard tests that could fail now and then

After `test_concurrent_reads_wait_before_they_send_requests` had failed in CI, a reviewer read every test in `python/tests` and `crates/rpc/dashboard/test`, and ran them with a debug binary: several copies at a time, on one CPU beside three busy loops, and while one random validator or pytest itself was always paused for 20 to 400 ms. No assertion, limit or workload has changed.

## Seen failing

| Test | Cause | Change |
|---|---|---|
| `test_false_report_is_a_mismatch`, three cases | One devnet and one package served the whole run. The package's signing window lasts 602 s, and the run took 582 s in CI. After the window the client looks the package up and never asks the colluding mocks. All three cases failed on a devnet of that age. The rotation at 600 s could also fall between `get_guarantor_indices` and a request. | `devnet`, `published_package` and `receipt` last for one module. An epoch has at most 765 slots, so a longer rotation would not suffice. |
| `test_first_read_of_shards_after_restarts_succeeds` | It killed one of six validators right after a receipt, which shows only five holders, and then needed all the others. With pauses, 3 of 15 runs failed. | It first waits until all six hold their shard (`wait_for_all_holders`). With pauses, 0 of 15 failed. |

## Found by reading

| Test | Cause | Change |
|---|---|---|
| Any dashboard test | A devnet could select port 10080, which Node's `fetch` refuses with "bad port". The tests allowed it only in Chromium. An operator's browser refuses it too. | `coreguard devnet` selects ports from 10081 on. |
| `test_importer_follows_an_exporter_that_the_first_listing_of_its_core_has_missed`, `test_live_listing_has_an_exporter_that_its_first_lister_lacks` | The sole lister need not be in the importer's quorum. | They wait for all holders. So does the `receipt` fixture, which is now new in each module. |
| `test_faulty_listers_hide_no_package` | After 0.25 s, a slow mock is sorted last or replaced by an honest lister, and the test requires that all three mocks are asked. | Hedging is off in this test. |
| `test_new_follower_outlasts_the_expiry_of_what_it_has_returned_in_an_outage` | It assumed that validators have counted a quorum (CE 243) 38 slots after the anchor. They took 19 to 26. | It also waits for their confirmation. |
| `test_a_core_stays_usable_after_all_its_guarantors_have_moved` | It gave restarted validators five slots to start. A devnet took 8 s on a busy machine. | Another client waits until two of them sign. |

## The changed tests still fail when the client is broken

| Change to the client | Failing test |
|---|---|
| `query_validator` does not replace a stale connection | `test_first_read_of_shards_after_restarts_succeeds` |
| `_add_page` does not list again after an importer | Both tests of a sole lister |
| A complete listing asks one lister | `test_faulty_listers_hide_no_package[empty]` |
| `_first_required_slot` does not advance without a quorum | `test_new_follower_outlasts_…` |
| `Dialer.get_address` ignores announcements | `test_a_core_stays_usable_…` |

## The replacement of the test of concurrent reads

The reviewer did not write it. It is deterministic: no read proceeds until the expected number are active, and all reads of one call start in the same iteration of the event loop. It is stricter than the old test, since it checks each kind of read alone. It fails with 7 permits, with 9 permits, with one permit for a large read, and without the limit on `describe_package`.

## Runs

| Run | Result |
|---|---|
| All Python tests on 1 to 7 shared CPUs | 4 runs before the changes, 4 with only the new fixtures and 4 with all changes. All passed. |
| The Python modules that use a devnet, except `test_reports.py`, on one CPU beside three busy loops | Each passed once or twice. |
| The Python modules that use a devnet, with pauses | Each at least once, `test_outcomes.py` 6 times, and most of `test_client.py` 9 times. Only the test of shards after restarts failed. |
| All dashboard tests on 1 to 7 shared CPUs | 8 runs, all passed. |
| All dashboard tests with pauses | 18 of 19 passed. In the other, one validator that the test had paused kept running: the injected pauses end with SIGCONT. |

## What remains

These depend on real time, and failed in none of the runs. A pause of seconds can still fail them.

- The client's own 2 s limit on a handshake or a silent stream, wherever a test needs a reply from one particular validator.
- Signing windows of 2 s, on the devnets with 250 ms slots.
- `test_forged_status_is_not_reported` and `test_wrong_local_clock_is_named_as_the_cause`, whose submissions time out after 1.5 s and 2 s and must have found the cause by then.
