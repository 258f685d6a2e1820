# Retention and expired roots on the ledger

## The problem

Each validator had two ends of retention: one by the confirmed time, for imports, receipts and followers, and one by its own running time, for deletion. A jump of the clocks put packages between the two, which needed a copying task, a poll (CE 228) and six known issues. The roots of expired parents were copied by a further poll, which a large network never finished. The header's `retained_start` now replaces both ends.

## The first block

| Option | Why not |
|---|---|
| The block's own time | It may contain a jump, and would delete early. |
| Keep counting the running time until the first block | It keeps the whole clock for the hours of one upgrade. The validators' times still differ by their downtime. |
| The leader's saved time less two slots, as in shadow mode | With exactly a quorum up, only the leader with the earliest time succeeds. A leader that has lost its file delays deletion by a retention period. |
| The saved time less a margin that doubles with each round, and a lower bound that widens with it | Chosen. By calculation, an hour's difference takes ten rounds at 6 s slots. |

The saved time stops at the upgrade, so deletion is late by its duration. That exposed a wrong answer: 0.3.0 has by then deleted packages of slots that the ledger retains. Their slots close without events, and a package with a receipt would be `Expired`. Refusing to seal those slots would stop all closure for as long. The header's `complete_start` marks them instead.

## A rollback that keeps `ledger/`

The old head resumes with its old `complete_start`, and counts the rollback as a halt. 0.3.0 has meanwhile certified and deleted packages of slots that the ledger calls retained and open. They closed without events, so a package with a receipt was `Expired`.

| Option | Why not |
|---|---|
| The guide says to delete `ledger/` | Nothing enforces it, and one validator that was down restores the old head. |
| A validator deletes its own `ledger/` | It fetches the old head from any peer that has kept it. |
| A validator seals and denies nothing below its store's `expired-end` | Safe, but no slot would close for a whole retention period. |
| Statements carry that slot | It differs between validators, so the statements would not aggregate. |
| The same rule, and one bit in the statement. More than a third advance `complete_start` to the clock's oldest retained slot. | Chosen. Liars alone cannot advance it. Fewer than a third with the bit count as lost disks, and the others close the slots. |

Deletion is still late by the rollback's length, as after any halt. `package_that_was_deleted_during_a_rollback_is_not_called_expired` and `upgrade/test_rollback_expires_receipt.py` cover it.

## Wrong first guesses

- **"Events are kept for two retention periods" is `retained_start` less one period.** After a jump, a child imports a parent whose anchor is many periods earlier, and that difference drops the parent's root with the parent. A halt has the same effect for its length. `history_start` counts the second period by running time too.
- **"A jump costs at most eight slots."** That was the rule for faulty leaders, but its lower bound made correct leaders count seven as well, and `shared_clock_jump_neither_shortens_retention_nor_prevents_expiry` failed. The minimum is now one interval. It failed again, because the jump can precede the leader's sample of its clocks, so the raw clock's elapsed time also bounds the step.
- **"A final head may delete."** Retired keys can sign a snapshot with any header for a validator that has been away. Deletion needs a head that a quorum has confirmed, and that the validator's clock has reached.

## Expired roots

| Option | Why not |
|---|---|
| Readers prove the event, and CE 253 goes | No event exists for a parent that expired before the first block, or that was only guaranteed, so audits that work today would fail. No query finds an event by its segments root. |
| Both | Two paths to one answer |
| Validators answer CE 253 from the events | Chosen. Clients of 0.3.0 keep working. |

A package's hash is looked up in the events, by the core and anchor of the kept package. For segments roots, each validator adds a 40-byte row for every expired event to its table of expired roots, behind a saved cursor. The cost is that nobody copies the roots that expired before the upgrade any more.

## Disputes

A mapping was proven by refining every ancestor, which failed at the first expired one, and after 240 s. A rollup's chain is as long as retention, so ending at expiry alone would fix nothing for it. The proof now also ends at an undisputed ancestor, after the parents and eight more. Colluders would have to keep the correct reports of all of those uncertified. A lookup by hash already prefers their certified reports then.

If both the package and its expired parent have two certified reports, no data is left that could decide, and the hash stays `Disputed`.

## Changed tests

| Test | Change | Reason |
|---|---|---|
| `expired_package_is_refused_after_downtime_of_all_validators` (an expected failure) | Replaced by `downtime_of_all_validators_does_not_count_as_retention` | Downtime and a jump look alike, so no fix exists. Reads, receipts and listings now agree on the later end. |
| `data_expires_while_a_third_of_the_validators_is_down` | Replaced by `data_expires_while_a_quorum_is_up` and `halted_ledger_deletes_nothing` | The promise changed: deletion needs a quorum. |
| `overtaken_package_is_not_denied` (RPC) | Requires a receipt instead of an error | That issue is fixed. |
| `data_expires_at_the_end_of_retention_and_not_before`, `expired_import_is_refused` | Wait up to two slots for the head before they expect `Expired` | The clock no longer decides. |
| `read_by_root_prefers_a_package_that_outlasts_it` | Halts the ledger in its second half | It relied on the 2.5 s by which deletion followed the clock. |
| `validator_that_starts_after_the_retention_of_the_schedule_…` | No longer requires the expired data to stay for a period | The head is copied. |
| `fast_client_clock_hides_nothing_…`, `empty_disk_lists_no_open_slots_without_a_quorum`, `validator_that_missed_a_package_during_a_jump_…`, `successors_that_cannot_verify_a_certified_package_…` | Require the right answer where they required an error | The ledger knows it. |
| Four simulation tests and two system tests that lose `state/running-time` | Lose `ledger/` | The running time is there. With all ledgers lost, deletion may take a whole period, as before. |
| Five upgrade tests of `retention.rs` | Merged into `upgrades.rs`, which also removes `ledger/` and has the state of 0.3.0 | A directory with a ledger is no upgrade. With half upgraded, nothing is deleted now. |
| `test_successor_forgets_exclusions.py` | Its setup requires that the holder serves the report, not that it assures it. The current client obtains `Expired`. | No validator assures an expired package now. |
| `test_second_upgrade_stops_deletion.py` | Rolls back to 7ca1b54f, and removes `ledger/` as the guide says | Older releases no longer upgrade in batches. |
| `successor_logs_the_end_of_its_root_repair_…`, `sweep_resumes_after_a_restart`, `false_exclusion_of_a_report_…`, `validator_that_omits_a_report_and_calls_it_missing_…` | Deleted | They test a log line and messages that are gone. |
| `root_repair_continues_…`, `refilled_validators_do_not_confirm_one_of_two_roots`, `refilled_validator_does_not_copy_a_root_…` | Cut the validator off, certify two real reports, and let six of nine deny | Refilled validators no longer ask their peers for roots. |
| `roots_that_a_full_disk_refuses_survive_a_restart` (store) | Replaced by `roots_that_full_disks_refuse_survive_a_restart` (simulation) | The events restore them. |
| `validator_that_excluded_a_package_gets_its_shard_…`, `complete_validator_has_a_package_as_soon_as_…` | One test, with a pending package that repair certifies. It checks from one slot after the certification. | An expired package is no longer revived. |
| `successor_takes_over_the_shard_of_an_undecided_report_…`, `check_handover_of_invalid_encoding` | Use a pending report, and read the disk instead of an assurance | A pending entry of a settled slot is not assured. |
| `slots_close_after_the_loss_of_most_keys_…` | Deleted | That halts the ledger. `ledger_recovery.rs` and `test_lost_keys_block_closing.py` cover the recovery. |
| `guarantees_without_shards_neither_starve_…` | Expects no unrecoverable shard instead of six | Dropped reports are not copied. |
| `predecessor_that_reveals_one_slot_per_reading_…`, `upgraded_successor_becomes_ready_only_once_…` | Drop the check that the successor is incomplete at first, and wait up to two slots for it to sign | Neither waits for the predecessor any more. |
| Other tests that stalled or falsified seals, or asked CE 243 | Stall the ledger, listings and shard checks, deny shards, or ask the client | |

## Open

- **Roots that expired before the upgrade** are not copied to a refilled or new validator. Audits of their importers become incomplete once more than a third have lost them.
- **A successor counts as down** for listings of its predecessor's open slots. A client could ask both keys instead.
- **Speed.** The index of expired events reads 262,144 events in four slots, so a refill at the second target needs a calculated 41 hours. An empty disk has the present as its retention time, so a first block that needs its vote takes several rounds.
- **Checks that never ran.** The tests of `complete_start`, `history_start`, the confirmed head and the first block's margin were not run without their fixes. No test has a forged or forked head that would delete, or reaches `is_over_quota`. Nothing here ran at full count, and nobody else has read the changed tests.
- `imports/test_resume_after_parent_expired.py` failed once in two runs on a loaded host. `list` had three synced validators of six just after two paused ones had resumed. The cause is not known.
