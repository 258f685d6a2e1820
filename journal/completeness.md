# Completeness follows the ledger

## Problem

Each validator decided by its own rounds of seals which reports belonged to its history. That took 13 modules, 10 background tasks and four stream kinds, and it caused the misses of repair:

- A guarantee older than seven slots needed a round of 683 paced queries. At 1,023 validators on one host, nothing was restored in 70 s.
- A returned validator called the last slots of its outage synced before it had compared them. A peer that sampled two such listers missed those guarantees until its next round.
- Liars and groups over their quota kept validators incomplete, and a package could get a receipt after `Expired`.

## Design

`certified` walks the events and copies absent guarantees from any peer, since a certified entry needs no further evidence. No listing and no poll precedes repair, so neither fault above has a place. `returning_validators_regain_certified_packages_that_no_peer_lists` has every peer vouch for an empty listing. The first comparison after an interruption also runs to the current slot now.

Two rarer cases cannot wait for certification: a pending entry with a receipt, and an outage during a halt or a backlog. Both become *candidates*, which one poll admits.

| Question | Options | Choice |
|---|---|---|
| What shows that an uncertified report was timely? | 342 holders in one block's statements; a poll over CE 232; a successful repair | The poll. Statements do not exist in a halt, and a lying repairer or signer can supply the shard of a late forgery. A poll that admits nothing is followed by a pause of V/64 slots, so liars cannot cause requests between all pairs in each slot. |
| How are missed reports of open slots found? | Listings of two thirds, or of a sample | A sample of 48, which is exact up to 72 validators. A third of the validators hold a receipt's package and say so, so 48 miss it with a probability of 4 in a billion. |
| How is a shard that 0.3.0 may have called expired kept from counting? | Do not store it; a flag in the record; a log of positions | The log. Without the shard, outages add up during a backlog of days. A flag would make the record unreadable after a rollback. The log holds 2^20 reports. Beyond that, the backlog yields certified reports faster than a disk refills. |
| How is a lost disk noticed? | Walk everything at each start; a cursor with the store's checkpoint | The cursor, and a slow sweep for losses that no checkpoint shows. |
| In which order are shards requested? | Newest first; oldest first; both | Newest first, but slots that are queued during a pass get every second turn. Without arrivals all recipients keep one order, so one decoding still serves them all. |

A successor may store two quotas of one group. It fills one before it can know what its predecessor holds, and with one it would refuse shards that the predecessor has assured. The bound does not grow with further replacements, and lifts no other validator's quota.

## Wrong guesses

- **"An unclaimed shard can wait for the others to certify it."** With one of six validators refilled and one down at the upgrade, four claimed, and receipts stayed pending for good. An expired report has at most 681 claims, so a shard is claimed once two thirds hold the report. Release 0.3.0 claims withdrawn shards too, so that poll counts only after the first block.
- **"Completeness needs only the certified events."** A random seed found a validator that was complete without a pending package that had a receipt, after a poll that silent holders left undecided. Such a report now limits `complete_anchor_end`, but adds to no count, so liars keep nobody among the `incomplete_validators`.
- **"A listing is unsynced while a candidate is undecided."** One validator down and a report that only its signers held then stopped `list` on all cores during a halt. Any two thirds of the listings include a correct holder anyway.
- **"After a common restart, the ledger covers the gap within two slots."** At 96 validators it did not. The listings are now compared as soon as the head is confirmed and old.
- **"An event count identifies what was compared."** A review found that another branch reuses the indices, so the cursor also has one event. It also found that a candidate was forgotten at its certification, before the walk had read that event. Only the walk removes decided candidates now.
- **"Peers supply an unreadable chunk of events."** In `test_read_errors_deny_package` all devices fail their reads for some seconds. Every validator then forgot the same chunk, and `follow` did not return a certified package afterwards. A chunk is now kept if `identity` is unreadable too, as the store's records are.

## Limits

- Beyond 65,536 candidates, which takes groups far over their quota, further ones limit `complete_anchor_end` and delay the release of a predecessor. A restart forgets that until the sweep finds them again.
- A poll sends 36 bytes per report to up to two thirds of the validators. For reports that were missed during a halt, that is about 18 KB each at 1,023 validators, by calculation.
- A report whose slot has settled with a third or fewer holders is dropped, although its signers' caches could still supply the shards. It used to get a receipt.
- No run at full count has measured this design.

## Open

- `scenarios/repair.toml` has not run with this design, so its row stays among the known issues.
- A head that no quorum has confirmed yet can advance the saved `compared_end`, and remove unclaimed reports by its events. Retired keys could sign such a head.
- Another branch of the ledger makes the walk start again, but does not lower `compared_end`.
- A report of an earlier release that fewer than two thirds hold is repaired, but stays pending. No test upgrades a disk of 0.3.0 on which a real `Expired` rests: the tests write its state files.
- The system tests of `repair` and `storage` ran on a host with a load average above 200. `test_old_disk_hidden_by_newer_index` and `test_damaged_run_blocks_read_only_start` failed in their setup, because validators were `Overloaded`, and were not repeated.
- `test_upgrade_leaves_no_synced_quorum` and `test_restart_after_upgrade_blocks_successors` were adapted to `state/custody-cursor`, and have not run since. Seed 920006 was not repeated after the change of its check.
- No test in virtual time has a read error of all devices while events are read.

## Mutations

Each of eight mechanisms was disabled in turn, and its test failed: the mark on admitted reports, the reading of withdrawn and quarantined ones, the claim at two thirds, the limit that candidates set on completeness, the listings of open slots, the candidates from events, the sweep, and the check of the branch.

## Changed tests

`exclusions` is now `denials`, and `withdrawal` is `uncertified`.

| Test | Change |
|---|---|
| `listing_with_an_unsure_report_is_not_synced`, `unsure_validators_call_only_other_packages_unknown` | The events now supply those packages. `validator_that_cannot_decide_a_report_calls_only_other_packages_unknown` has an undecided report, and requires that listings work. |
| `unsure_report_that_nobody_supplies_leaves_other_report_hashes_unknown` | `report_that_only_liars_list_leaves_other_report_hashes_unknown`, in which the liars supply the guarantee. A lister that withholds it counts as down. |
| `full_set_of_unsure_reports_does_not_keep_a_slot_open`, `report_that_splits_the_validators_stays_unsure_and_keeps_no_history_incomplete` | Deleted. They wrote exclusions to `state/closed-slots`. |
| `sweep_restores_what_a_third_of_the_validators_lost_from_closed_slots` | `…_lost_unnoticed`, with a forged cursor |
| `report_beyond_the_quota_that_may_be_certified_keeps_the_history_incomplete` | It asserted the known issue. It now requires only that the report is not called unknown, also after restarts. |
| `history_becomes_complete_after_a_group_has_exceeded_its_quota`, `replacement_does_not_multiply_the_quota_of_a_guarantor_group` | They pass. |
| `expired_report_stays_uncertified_after_disks_return` | It passes, and runs on nodes. The model of the seals is deleted. |
| `package_that_its_signers_can_still_supply_gets_a_receipt` | The package expires, and must stay expired. |
| `follower_has_an_abandoned_report_excluded_before_it_expires` | The follower passes the report within 28 slots in place of 88. |
| `predecessor_is_needed_while_the_admission_of_a_certified_package_depends_on_it` | The predecessor may stop only once its successor has the shard, and all refilled validators get theirs with one down. |
| `sweep_does_not_pass_a_lost_report_while_a_holder_is_down` | The reports are regained while that holder is down, and nobody is whole before. |
| `successor_that_is_upgraded_just_after_its_takeover_assures_its_shards` | Merged into `successor_of_a_release_without_seals_…`. Its case that refused an assurance of a certified package is gone. |
| `backfill_copies_and_confirms_a_page_once`, `validators_that_start_together_count_holders_at_different_times`, `validators_that_restart_together_ask_only_a_sample_…` | They counted seals. The first two now require that nobody polls holders, and the third counts listings, polls and lookups. |
| `section_that_was_lost_with_a_part_of_the_index_…`, `faulty_third_of_42_validators_…`, two tests of `restores` | They stall CE 205 or 226, or remove `state/custody-cursor`, in place of the seals' streams and files. |
| `overload::floods::memory` | It expects 39 open stream kinds in place of 40, and floods CE 226 too. |
| `test_complete_without_late_certificate.py`, `test_liar_counts_twice_against_certification.py` | The first keeps the holders' disks, since the ledger drops the package otherwise. The second's liar falsifies CE 208 and 232 in place of CE 214 and 239. |
| The random simulation's `unsynced_slot_count` and release checks | They no longer excuse a group over its quota. |
| The random simulation's quota check | Every successor could store two quotas, also one whose term began before the episode (seed 920006). That hid [a fault](gate-seeds.md), and the check is strict again. |
