# The schedule in the ledger

## Problem

A record was in force once a validator had it. So the authority needed a two-phase protocol (proposals on a quorum) not to sign twice, validators compared records for ever and outvoted each other, and clients kept a second, "confirmed" copy of the schedule. Eight known issues remained, on second records, splits and time offsets.

## Decision

A record counts only once a block carries it, or once there is a proof of that. The authority may then sign twice without harm, so proposals, comparisons and the second copy are deleted.

| Question | Options | Chosen, and why |
|---|---|---|
| What does `schedule_hash` cover? | The records since the first block, as built; all records | All. A client can then prove a record from before an upgrade with the same request, and a validator can compare its whole log with one hash. |
| How does a client know that a record is final? | 3 senders of 6, as before; over a third of the validators; a verified head | A head. Three senders can be the faulty third, and a third is 342 handshakes and fails through one bootstrap peer. Over a third is kept only as the proof where there is no head, since clients upgrade first. |
| Discard contradicted records in a client? | Replace them in place; never add an unproven one | Never add one. Every task assumes that records do not change. |
| And in a validator? | The same | It has unproven ones only from 0.3.0's log or `--records`. It replaces those and exits, as before. |
| May a voter refuse a valid record? | Never; if it uses another | If it uses another. Otherwise one leader with a minority's record from before the upgrade could invalidate receipts that the majority has issued. The cost is that a split without a quorum must be repaired before the upgrade. |
| Where does the authority keep an unsent record? | A second file; the records file | The records file, which it now reads only as a list of things to offer. A lost, old or contradicted file then needs no case of its own. |

The proof is the head, the voters' BLS keys (213 KB at 1,023) and 32 bytes for each record from the requested one on. A new client verifies those keys before it uses any record after `network.json`. That cost was not measured at 1,023 validators.

A leader with an offered record proposes at once. The authority signs one record at a time, and an upgrade adds eight per block.

## Time

`later_rosters` let more than a third of each later roster prove a floor. Two rules replace it.

- A verified head raises the floor, but only to the end of its voters' epoch. The design said "its head's time". Retired keys can sign a head with any time, and an empty disk that sees no other would keep that time for good.
- A peer's floor counts only if the peer is a validator at that time. A floor beyond the schedule needs the same confirmation as the schedule's end.

## Authority blocks

| Option | Why not |
|---|---|
| The authority's signature also certifies a snapshot | Its key alone could then give a validator any state, including a `retained_start` that deletes everything. |
| The command sends each validator the snapshot | Up to 256 MB to each of 1,023, and an interrupted command leaves no verifiable head for a second run. |
| Validators keep the last voter-signed snapshot with the authority's blocks after it, and serve both | Chosen. Successors and a second run of the command fetch it like any snapshot. |

The design read 342 voters. `V - quorum + 1`, which is 341, already includes a member of every quorum, and 0.3.0 recovered with exactly a third of the keys. Validators add two checks of their own: the block's time must show a halt, and those 341 voters must have no later head. Without the second, a retired key could give its records to a validator that has missed the rotation.

Lost keys used to be replaced by the running authority. It now takes a command, because the ledger can fork if the silent voters are only cut off.

## What failed

The first two were found by the system tests, after the simulation had passed.

- **Six replaced validators on empty disks started a ledger of their own** from `network.json`, closed every slot, and gave a new client an empty listing and a 404. An empty store now starts no ledger after the schedule's end, until the authority offers a record for the present.
- **A contradicted record was noticed only if the schedule reached the head's end.** One hash cannot be compared with a shorter chain. A validator now fetches the records again whenever a head stays unmatched and its schedule has stopped growing.
- **A validator without a head replaced its records for an unverified claim**, which a reader of the code found. A retired authority key was valid again for that search. It now needs a contradicting head of the present validators.

## Where no fix exists

Each of these was a known issue, and is now a limit in `docs/guarantees.md`. In each, the validator's view equals that of a run in which it must act the other way.

- **A rollback of all machines, with their clocks.** Every disk, clock and message is then the same as in the first run at that moment, in which the guarantor had to sign. The ledger is rolled back too. Only state outside those machines could tell.
- **An outage with an offset, three empty disks and a wrong clock.** The head proves the time at which the outage began, and the floor is now never below it. No block is made during an outage, so nothing proves its length to those who cannot measure it. Waiting for the one validator that kept running would let any validator stop a restart.
- **A retired authority key, a lying validator, and a newcomer that reaches nobody else.** The key appoints validators of its own, which sign a head. The newcomer sees the same as in a network in which all others were replaced and stopped. A proof for each change of the roster would not help, because the forger can claim that its records are from before the first block. A validator that has a head is no longer misled: it needs more than a third of a roster that it knows, three senders or a bootstrap peer.
- **A validator without the schedule that reaches none of the validators that it knows.** The authority's offer is the same message that a retired key would send. Taking it would let that key mislead an empty disk without any lying validator.

A final record can still differ between validators after a fork, which needs more than a third of the disks to go back. A validator now adopts a snapshot only if it has that head's records, so none changes a final record by itself. Without that rule, one stale validator with the longer branch made five others drop theirs.

## Changed tests

| Test | Now |
|---|---|
| `validator_that_missed_a_rotation_drops_a_lying_peers_record` | `…_takes_no_record_from_a_lying_peer`: it never has the record. |
| `false_records_that_appoint_other_validators_are_dropped`, `false_roster_is_dropped_after_…` (expected failure) | `false_records_…_are_refused_despite_a_head_of_those`, with both retentions and a forged head |
| `split_is_repaired_only_towards_a_record_of_two_thirds` | `minority_from_before_the_first_block_replaces_its_record` and `split_from_before_the_first_block_…`. **Weaker:** a minority of exactly a third was repaired automatically, and now blocks the quorum until the operator acts. |
| `even_split_is_repaired` (expected failure), and the eight tests of reports under a dropped record (two expected failures) | `one_of_two_offered_records_becomes_final_and_no_read_fails`. Two records can no longer both be in force. Nothing tests reads after the manual repair of a split from 0.3.0, since the revalidation of guarantees is deleted. |
| `confirmed_record_yields_to_the_current_authority_and_validators` | Deleted: it required the opposite of `confirmed_record_never_changes`, which now passes for both lengths of the branches. |
| `records_are_fetched_from_peers_of_a_release_without_ranges` (0.1.0) | `records_are_taken_from_more_than_a_third_of_a_release_without_a_ledger` |
| `client_drops_a_record_…`, `three_validators_do_not_confirm_…`, `retired_roster_of_the_wall_clock_…`, `empty_disk_takes_the_offset_after_all_…` | They pass. The first two require that the record is never added. |
| The three tests of liars in `retired_rosters` | They required the empty disk to take the liars' records. They now run twice, without and with the schedule on that disk. |
| `outage_of_all_but_one_keeps_the_offset_despite_…` (expected failure) | Deleted, as a limit. `…_by_at_most_its_length_and_a_slot` runs the same faults. |
| `floor_that_only_a_third_has_kept_is_given_up` | Also runs with a block at that time, which must then be kept |
| `authority_replaces_two_validators_whose_keys_are_lost`, `third_of_the_keys_suffices_…` | `ledger_recovery::receipts_and_listings_resume_…`, with the command |
| `moved_authority_signs_the_record_that_only_a_stopped_validator_holds`, `authority_exits_once_two_thirds_contradict_…` | The first requires one schedule on all validators and a rebuilt file. In the second, the authority never takes the record and keeps running. |
| The three tests of an interrupted proposal | The same assertions, for a record that is saved and not sent |
| `network_certifies_after_5000_full_size_edits_…` | 4,990 of the records are from before the first block, and one empty disk fetches them all. In blocks, they would keep 475 MB in each state. |
| `signing::failure_mode_2_…_when_all_floors_are_lost_too` | It also deletes the ledgers, whose heads otherwise keep the slots from repeating. |
| `status::validators_of_the_oldest_release_answer_and_have_a_quorum` | `validators_of_an_earlier_release_…`: the mock serves CE 233 in place of CE 210. Clients no longer fetch records from running validators of 0.1.0. |
| `client_and_node_get_the_schedule_from_a_bootstrap_peer` | Three validators hold the record, because they have no ledger. |
| System: `test_certified_package_is_withdrawn`, `test_package_of_both_sides_is_unreadable`, and the two `…_stops_listing` after a repair | `test_two_authorities_split_schedule` |
| System: `test_confirmed_record_never_replaced`, `test_manual_repair_keeps_proposal` | `test_fork_is_never_repaired`, which follows the guide |
| System: `test_snapshot_rollback_signs_twice` (expected failure) | Its control, in which the clocks continue |
| System: `test_lost_schedule_needs_operator` (expected failure) | Deleted with the profile `years-unassisted`, as a limit. In `years`, the synthetic history is from before the first block. |
| System: `test_clocksource_jump_closes_slots` | It read `state/closed-slots` to repeat the jump until a slot had closed early. It now always makes one jump and the later checks. |
| System: the four tests that deleted `state/running-time` | They delete the ledger, which now holds the running time. |

## Open

- **The start-up cost of a client.** It verifies the voters' BLS keys before it uses a record after `network.json`, and the ledger's reader verifies them again in a cache of its own. At the 0.4 ms per key that `rounds/timing.rs` assumes, that is 0.4 s each at 1,023 validators. Before the first block, it asks 342 validators instead. Neither was measured.
- **The check of a halt can be padded.** `confirm_halt` counts voters up to the last authority block's height, which 16 empty blocks raise. A retired key thus passes it while the true ledger is at most 16 blocks past the validator's head.
- **Recovery needs a first block.** Keys that are lost before it, as in the middle of an upgrade, cannot be replaced.
- **A fork is reported only within the last 32 heights.**
- **Never run:** the black-box profile `years` after its change, and `network recover` with more than 18 processes. `liars_replace_no_record_of_a_validator_that_has_no_head` and the simulation's two tests of the failures above were not run without their fixes. No test has a pending record that ends before the first block, or a ledger that starts while the authority waits to replace a validator.
