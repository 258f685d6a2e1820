# Checking the ledger's rules

## Problem

The ledger's rules had been modelled only in throwaway programs, and the code departs from them. The tests in `crates/ledger/tests/it` drive the real code.

## One report

Keys affect each other only through the statements that blocks include. So the search enumerates chains, and keeps for each key the set of states that it can be in. Steps are a new head, a shard, a scan, a restart, the start poll, a statement, an assurance, a handover and a lost disk. Blocks with the same effect on the report count as one. With at most one liar, each chain is also continued without faults, until slots close and a repairable entry is certified.

| Validators and faults | Blocks after the first | Chains | Key states, summed over chains |
|---|---|---|---|
| 6, two liars | 5 | 835 | 822,954 |
| 6, a liar and a lost disk | 4 | 270 | 523,889 |
| 6, two liars, a replacement (three cases) | 4 | 2,817 | 7,383,027 |
| 6, two liars (ignored) | 7 | 6,713 | 12,792,852 |
| 6, a liar and a lost disk (ignored) | 6 | 2,428 | 8,933,885 |
| 6, two lost disks (ignored) | 5 | 835 | 2,257,392 |
| 9, three liars (ignored) | 6 | 2,428 | 3,381,629 |
| 6, two liars, a replacement (two cases, ignored) | 5 | 33,560 | 114,154,837 |

The table was measured while a slot closed at 683 seals, which is one more than safety needs and hid a successor's wrong seal. It now closes at 682, and the counts are slightly lower. Since then, an entry is dropped in an open slot only if a liar denies it without a seal, so the row with two lost disks no longer expects that outcome. The model assumes that a head is durable, and omits quotas and retention.

## Rounds

46 seeded schedules run real replicas with a third of equivocating twins, altered messages, loss and crashes. A fork needs many coincidences, so each correct vote is also checked against the lock rules. Scripts with one replica test each rule alone.

## Findings

| Finding | Found by | Fix |
|---|---|---|
| A predecessor answered its successor before the successor's record was final, and then assured what the successor denied. | The model | It answers only after that record. |
| A liar that showed the highest lock and withheld its block halted the ledger, because the leader ignored lower locks. | Reading | The leader proposes the highest lock whose block arrives, and asks random holders. |
| Guarantors that send each report to other voters made a quorum's statements exceed a block, so no core's entry was decided. | Reading, then a test with 1,023 voters | Every second block may list only the most unanimous entries. |
| Invalid certificates and unrequested blocks were checked without limit. | Reading | One invalid certificate per sender, and one block per request |
| Each voter could make a validator keep an early message of 4 MB. | Reading | At most 128 KiB |
| A snapshot's roster was indexed before it was authenticated, which overflowed 16 bits. | Reading | Its hash is compared first. |

Later findings and their fixes are in [the gate's journal](ledger-gate.md#fixes). Liars can still make correct entries look less unanimous than a flood's.

## Mutations

`checks/ledger_mutations.py` applies each edit below. No rule restricts a write, so the rejected rules about pushes and repair became rules about assurances and claims. "Certify by precommits" has no counterpart, because the transition never sees a certificate. Nor has the repair of old reports, which is outside the crate.

| Edit | Failing test |
|---|---|
| close a slot by time | `report_model::receipt_never_expires_with_a_third_of_liars` |
| seal before registration | `report_model::receipt_never_expires_with_a_third_of_liars` |
| assure a push for a settled slot | `report_model::receipt_never_expires_with_a_third_of_liars` |
| assure a repaired shard at once | `report_model::receipt_never_expires_with_a_third_of_liars` |
| drop at 681 | `report_model::receipt_never_expires_with_a_third_of_liars` |
| deny an unsettled entry | `blocks::unsettled_entry_is_not_denied` |
| drop an unsettled entry | `blocks::tally_has_exact_thresholds` |
| count only the shards of pushes | `blocks::repaired_shard_of_a_pending_entry_is_held` |
| let a successor seal at once | `report_model::receipt_never_expires_if_its_slot_settles_after_a_replacement` |
| let a successor deny at once | `report_model::receipt_never_expires_if_its_slot_settles_after_a_replacement` |
| assure before the key's term | `report_model::receipt_never_expires_if_its_slot_settles_before_a_replacement` |
| let reports of closed slots delay a seal | `blocks::shard_of_a_closed_slot_does_not_delay_a_seal` |
| vote only for held entries | `correct_leaders::report_that_only_some_voters_hold_is_forwarded_and_dropped` |
| assure without the start poll | `report_model::receipt_never_expires_with_a_third_of_liars` |
| certify at 682 | `report_model::receipt_never_expires_with_a_third_of_liars` |
| certify at 684 | `report_model::receipt_never_expires_and_is_certified_with_a_liar_and_a_lost_disk` |
| drop at 683 | `blocks::tally_has_exact_thresholds` |
| close at 681 | `report_model::receipt_never_expires_with_a_third_of_liars` |
| close at 683 | `blocks::tally_has_exact_thresholds` |
| close an unsettled slot | `blocks::tally_has_exact_thresholds` |
| register in a closed slot | `report_model::receipt_never_expires_with_a_third_of_liars` |
| register a dropped entry | `report_model::receipt_never_expires_with_a_third_of_liars` |
| forget a pending entry at closure | `report_model::receipt_never_expires_with_a_third_of_liars` |
| assure a dropped entry | `report_model::receipt_never_expires_with_a_third_of_liars` |
| assure a pending entry of an unsealed slot | `report_model::receipt_never_expires_with_a_third_of_liars` |
| assure by the statement on an earlier head | `report_model::receipt_never_expires_if_its_slot_settles_after_a_replacement` |
| assure by the first statement after a restart | `report_model::receipt_never_expires_with_a_third_of_liars` |
| assure without noting the entry | `report_model::receipt_never_expires_with_a_third_of_liars` |
| seal before the scan | `report_model::receipt_never_expires_with_a_third_of_liars` |
| deny if the store is unreadable | `report_model::receipt_never_expires_with_a_third_of_liars` |
| assure before the term's record is final | `report_model::receipt_never_expires_if_the_record_of_a_replacement_is_late` |
| hand over before the term's record is final | `report_model::receipt_never_expires_if_the_record_of_a_replacement_is_late` |
| hand over before the term is settled | `report_model::receipt_never_expires_if_its_slot_settles_after_a_replacement` |
| hand over before the scan | `report_model::receipt_never_expires_if_its_slot_settles_after_a_replacement` |
| deny an inherited entry | `report_model::receipt_never_expires_if_its_slot_settles_after_a_replacement` |
| seal the slot of an inherited entry | `report_model::receipt_never_expires_if_its_slot_settles_after_a_replacement` |
| accept a certificate of 682 | `round_rules::only_precommits_of_a_quorum_make_a_block_final` |
| count a signer twice | `round_rules::precommit_needs_prevotes_of_its_round_and_block` |
| accept a certificate of another parent | `round_rules::certificates_of_a_sender_of_an_invalid_one_are_not_checked_again` |
| finalize by prevotes | `round_rules::only_precommits_of_a_quorum_make_a_block_final` |
| prevote against the lock | `round_rules::lock_yields_only_to_later_prevotes_across_restarts` |
| unlock by earlier prevotes | `round_rules::lock_yields_only_to_later_prevotes_across_restarts` |
| never unlock | `round_rules::lock_yields_only_to_later_prevotes_across_restarts` |
| unlock by prevotes of another block | `round_rules::false_justification_does_not_unlock` |
| unlock by unverified prevotes | `round_rules::false_justification_does_not_unlock` |
| precommit by prevotes of another round | `round_rules::precommit_needs_prevotes_of_its_round_and_block` |
| precommit by prevotes of another block | `round_rules::precommit_needs_prevotes_of_its_round_and_block` |
| log no prevote | `round_rules::voter_prevotes_once_per_round_across_restarts` |
| log no round | `round_rules::voter_prevotes_once_per_round_across_restarts` |
| log no lock | `round_rules::lock_yields_only_to_later_prevotes_across_restarts` |
| omit the lock from a checkpoint | `round_rules::lock_yields_only_to_later_prevotes_across_restarts` |
| omit the prevote from a checkpoint | `round_rules::voter_prevotes_once_per_round_across_restarts` |
| omit the lock from a contribution | `round_rules::voter_shows_its_lock_to_the_next_leader` |
| let any voter propose | `round_rules::only_the_named_leader_proposes` |
| vote before the start poll | `round_rules::voter_signs_nothing_before_its_head_is_confirmed` |
| prevote for a future time | `schedules::six_replicas_agree_and_recover` |
| check the time of a lock again | `round_rules::future_time_delays_a_prevote_unless_a_quorum_has_prevoted` |
| propose the lowest lock | `round_rules::leader_proposes_the_highest_lock` |
| propose only the highest lock | `round_rules::leader_proposes_a_lower_lock_if_the_highest_one_is_withheld` |
| ask the first holders of a lock | `round_rules::leader_asks_a_random_part_of_the_holders_of_a_lock` |
| accept unsigned statements | `blocks::invalid_statements_are_refused` |
| accept a key without its proof | `blocks::rogue_foreign_and_repeated_keys_are_refused` |
| aggregate unverified votes | `correct_leaders::invalid_bls_vote_is_left_out_of_the_certificate` |
| use a snapshot's roster before its hash | `blocks::snapshot_with_a_huge_roster_is_refused` |
| count a whole jump of the clocks | `blocks::clock_jump_shortens_retention_by_at_most_eight_slots` |
| count slewed time | `correct_leaders::slewed_clocks_do_not_shorten_retention` |
| list a backlog first | `correct_leaders::flood_and_backlog_do_not_delay_a_new_report` |
| list no forwarded entry | `correct_leaders::report_that_only_some_voters_hold_is_forwarded_and_dropped` |
| keep the normal list if statements overflow | `split_statements::entries_are_decided_although_a_quorum_of_statements_exceeds_a_block` |
| list only retries in every block | `split_statements::every_second_block_lists_new_reports_although_statements_exceed_it` |
| deny a lost entry | `blocks::known_loss_is_neither_denied_nor_sealed` |
| seal the slot of a lost entry | `blocks::known_loss_is_neither_denied_nor_sealed` |
| ask for no common statement | `split_statements::flood_to_different_voters_delays_no_other_core` |
| sign any common statement | `round_rules::voter_signs_only_a_common_statement_that_its_own_implies` |
| keep suspects to oneself | `correct_leaders::invalid_bls_votes_are_checked_at_only_one_height` |
| never verify a suspect's vote | `correct_leaders::false_suspicion_halts_no_round` |
