# A restart on full disks lost final schedule records

An independent tester of the ledger found it (C2), with `storage/test_restart_on_full_disks_loses_final_records.py`. Records became final while all disks were full. After a restart, every head committed to records that nobody had, and an authority without its file could never extend the schedule.

**Cause.** The schedule's log has no reserve, and a checkpoint of the ledger's log discarded the blocks that had the signed records.

**Fix.** A checkpoint first saves the schedule, and writes the records that the disk refuses to the vote log, as deltas. A start appends them to the schedule. Beyond 256 KiB, the validator [stores only its votes](full-disks-halt-ledger-permanently.md), so over a third of the voters have every record.

**What failed.** The records were first an item of the checkpoint. An independent tester of the fix showed that 0.4.0 stops its replay at that item, so a rollback dropped final blocks (`upgrade/test_rollback_drops_final_blocks.py`). It ignores the vote log.

**Test.** `records_that_become_final_on_full_disks_survive_a_restart_of_all` fails on e94e9b63.

**Cost.** One more write for each checkpoint that has a new unsaved record.
