# Leads from the test of expired parents, disputed chains and late admission

An independent tester ran these on 598cd4f. The six finds are in `checks/system/` (`test_burst_of_four_refused`, `test_delayed_package_rate_limited`, `test_five_disputes_disable_python_read`, `test_parent_stored_once_per_child`, `test_refill_validates_false_mapping`, `test_short_outage_skips_audit`).

## Tried without a find

- Ten runs on 6 to 24 validators had one package per slot, which imported up to two expiring parents by hash. The faults were replacements with running and killed predecessors, refills, and a third killed or paused. No listing omitted or denied a package with a receipt, no expired package was listed as certified, and no audit failed.
- Python's report check of a resubmission takes 5 to 10 s with one validator down and deleted parents, and up to 31 s with more faults. It waits for dead validators in several consecutive lookups. It met its default timeout of 90 s in the three runs that used it.

## Only read

- `list_sealed` counts an unsure validator as `Open`. If all holders of an undecided report are down and the others stay unsure, `find_listed` may fail the whole listing.
- `check_shards` refuses a whole page for one report that awaits verification, and `untimely` is empty after a restart.
- `count_verified_votes` counts a peer without seals as not excluding, also after a rollback from a release that had excluded. The seal model has no such peer.
- `fetch_parent_package` returns `None` after a timeout or `Overloaded`, so a slow link may also give `is_valid: null` without a retry.
- Python's `fetch_expired_root` has the rule of `refill_validates_false_mapping`, so a builder may accept that false report.

## Changed tests

These were compared by reading, and not run.

| Commit | Test | As strict as before? |
|---|---|---|
| ae96b29 | `seal_model` | Stricter: six validators also lose disks. |
| ae96b29 | Three takeover tests with `prevent_confirmations` | Yes. They keep the earlier path. |
| 6102b73 | `successor_that_is_upgraded_just_after_its_takeover_assures_its_shards` | Its set-up differs: four peers refuse where five stalled. It gained a negative case. |
| 34cfc27 | `expired_dependency_is_verified_only_if_two_thirds_name_no_other_root` | No. It lost the empty reply, and no test combines one with a false root. |
| 34cfc27 | Memory floods and the fuzz seed | Yes. Only the format changed. |
| 5c15548 | Three tests of `report_budget` | The counts are still exact, but one now expects a burst of three (`burst_of_four_refused`). |
| 5c15548 | Long chains in Rust and Python | Stricter. |
| bce4fe1 | `wiped_validator_admits_no_expired_report_on_the_word_of_unverified_successors` | Yes. It does not assert that the stopped hosts still hold the report. |
| 43884f1 | `test_dispute_over_a_pvm_result_is_resolved` | Yes. An `UnavailableError` in its set-up also counts as the expected failure. |
| ed32c8f | `send_late_tls_messages` | Yes for the key update. An error that closes the connection during the new ping is not recorded. |
| f9e3719 | `years` | That commit keeps it, but since d366e03 it is weaker than at 5c6e8ca: it supplies `--records` and a bootstrap peer. `years-unassisted` keeps the earlier form, and stops before its wipes while its first phase fails. |
