# A validator that started without some entries was called whole

Independent testers of the operator's tools and of custody found it: `repair/test_live_backup_excludes_packages.py`, `repair/test_lost_entries_reported_whole.py` and `storage/test_restore_over_newer_index.py`. A restored copy of a running validator lacked the packages certified during the copy, was reported whole, and excluded them. Successive restores destroyed them.

**Cause.** An exclusion is stored as absence from a closed slot, and nothing tied `closed-slots` or an index run to the sections.

**Fix.** `state/checkpoint` holds the closure with each section's salt, highest anchor and entry count. A start that finds fewer unexpired entries reopens all slots and keeps the withdrawals. Slots that no checkpoint covers are swept at once, and are unsynced until then. A run that needs more bytes than its section has is rebuilt.

**Rejected.** File lengths prove nothing, because appends prefill zeros. Plain counts let later entries offset a loss, so the checkpoint also has its end location. No clock is confirmed at start-up, so `state/expired-end` tells expiry from loss.

**Tests.** The simulation's `restores`, and the store's `checkpoint` and `restore`.

**Cost.** Two more syncs for each change of the closure and each expiry. One sweep after the upgrade. A validator that reopens forgets the exclusions of reports that it never stored, as an empty disk does.

**Holes.** A slow copy can read the prefilled zeros of the active section, and continue after appends have overwritten them. A later run then names entries that the copy lacks, although the file is long enough. Only the last section of a copy can have such a hole, so every start compares that section's heads with the index and queues the missing ones for repair. That reads up to 2 GiB. Dropping the prefill would also prevent holes, but would slow every commit and leave existing backups unchecked. The test is `records_in_a_hole_under_a_later_run_are_missing_at_once_and_after_a_restart`.

**A regression of this fix.** A run that covered a torn record named more bytes than its section had, and was rebuilt at every start. Byte counts now end with the file's content: `a_run_with_a_torn_record_is_not_rebuilt_at_each_start`.

**On 5c6e8ca,** all 11 tests of the store's `restore` and the simulation's `restores` failed. The seeded `a_mixture_of_old_missing_and_unreadable_files_holds_exactly_its_intact_records` also failed with each kind of fault alone (files of different moments, another salt, unreadable blocks), and passed with none. `compatibility.rs` opens the directories of all three releases, and repairs one of each that lacks a section.
