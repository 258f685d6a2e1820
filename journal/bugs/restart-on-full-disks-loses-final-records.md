# A restart on full disks lost final schedule records

An independent tester of the ledger found it (C2), with `storage/test_restart_on_full_disks_loses_final_records.py`. Records became final while all disks were full. After a restart, every head committed to records that nobody had, and an authority without its file could never extend the schedule.

**Cause.** The schedule's log has no reserve, and a checkpoint of the ledger's log discarded the blocks that had the signed records.

**Fix.** A checkpoint first saves the schedule, and carries the records that the disk refuses, as deltas. A start appends them to the schedule. If they do not fit, the validator [stores only its votes](full-disks-halt-ledger-permanently.md) and proposes nothing, so the proposer of each block has every record. A reserve for the schedule's log would only have delayed the loss.

**Test.** `records_that_become_final_on_full_disks_survive_a_restart_of_all` fails on e94e9b63.

**Cost.** Release 0.4.0 cannot decode such a checkpoint beyond that item, and then fetches the later blocks again. The item exists only while the disk refuses the records.
