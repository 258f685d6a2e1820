# Three seconds of silence let a retired authority key in

A review of the promises found it by reading. A client or a validator without a head took records that only unknown validators prove, if no known validator contradicted them within 3 s. So one liar with a retired authority key misled it while the others were silent.

**Test.** `silence_of_the_known_validators_lets_no_retired_key_mislead_a_client` was an expected failure, and now passes.

**The first attempt.** `insert_best_page` admitted such a page only from a bootstrap peer, as it does for a validator with a head (`needs_known_signers`). The test's client then kept its two epochs. But a client cannot tell that case from an ordinary one: at most a third of the roster of `network.json` still runs, and sends the true records. Of about 370 simulation tests that ran, these eight then failed:

- `retired_rosters`: `client_with_a_slow_clock_works_after_most_validators_of_its_epoch_have_stopped`, `empty_disk_takes_no_time_and_no_history_from_replaced_validators`, `new_client_takes_no_time_and_no_denial_from_replaced_validators`
- `schedule_conflicts`: `client_waits_only_twice_for_the_stopped_rosters_of_twenty_pages`, `only_source_of_old_pages_misleads_no_client_about_a_later_page`, `current_validators_confirm_the_record_of_validators_that_have_left`
- `handover`: `reads_and_repair_ask_the_second_of_three_holders`
- `ledger_recovery`: `receipts_and_listings_resume_after_a_third_or_two_thirds_of_the_keys_are_lost`

The black box's `years` profile relies on one remaining validator too. The attempt was not committed, for lack of time to change and recheck those tests. After the four true validators had restarted, the test's client also still had two epochs in its next search, which was not explained.

**Fix.** Such records now need a bootstrap peer, earlier heads that lead to their signers, or a third of the known validators. [roster-proofs.md](../roster-proofs.md) has the options, and the case that no rule can tell from a recovery.

The mock validators of `client_waits_only_twice_for_the_stopped_rosters_of_twenty_pages` and `only_source_of_old_pages_misleads_no_client_about_a_later_page` have no earlier heads, so their only source is now a bootstrap peer. The other six tests pass unchanged.

**Cost.** A network that had replaced over two thirds of `network.json` before this release must publish bootstrap peers.

Retired validator keys that forge proofs of their own term are in `verify-accepts-retired-roster.md`.
