# Expiry leads that did not reproduce

An independent tester of the store tried these on six separate processes of 2135ca9. Those that did reproduce are in `checks/system/` (`test_early_refills_stop_deletion`, `test_last_slot_import_never_verified`, `test_lost_running_time_taken_for_upgrade`, `test_refills_prolong_deletion_delay`, `test_restart_shortens_matched_root`, `test_small_shards_block_relocation`).

| Lead | Tried | Result |
|---|---|---|
| Overtaken data is not copied | 14 runs with a shared jump of 1,000 s. Two validators had empty disks, old backups, damaged heads or shards, or lost a section, `state/` or `state/running-time`. Or one was down, paused or replaced. | Every validator served every shard in the end. |
| Relocation on a full disk loses shards | Four runs under load, in which one validator was refilled and then had full disks, kills, live backups, a deleted running time and runs of 5c6e8ca | In 68 checks it became whole and served every retained shard. Its disk use stayed near a peer's. |
| A full disk fails tickets | One disk stayed full for three lotteries, with and without a restart | All tickets were delivered. |

## Seen once, without a script

- A validator is upgraded from 5c6e8ca during a lottery, and its disk then fills. Other senders' tickets of that lottery fail, probably because the old pool does not take the reserved space. If the disk is full before the upgrade, later lotteries fail too. The senders are told.

## Read, not run

- A crash after a closure has skipped slots, and before `record_skipped_slots` saves them up to one slot later, may leave them uncopied.
- `plan_checks` drops a parent that a synced validator stores only after its child.
- A restart loses the expired roots that wait in memory for a full disk.
- `Store::expire` saves an `expired-end` of 0 if it removes a relocated section without a confirmed time.
- An outage of the whole network may act as the jump of `expiry/test_refills_prolong_deletion_delay.py`.
- The logs' tail copies and the signing log were only read. No torn write, read error or read during a relocation was aimed at them or at the sections.
