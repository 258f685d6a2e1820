# `follow --final --archive` omits the archive's expired packages

An independent tester of the builder's tools found it (A22). The manual had only warned of it.

**Cause.** Slot 0 stood for the oldest retained slot, also with an archive.

**Fix.** With an archive, a new cursor of slot 0 starts at the archive's first slot, or at the oldest retained one if that is earlier. The first slot is that of the writer's `--from-slot`, or the one after the packages that had expired before the archive began. The follower logs it unless it is 0, since it is the store's word. Of several cores the latest counts, so the order is complete from the logged slot on. `--from-slot 1` still requires the whole history.

**What failed.** The earliest core counted at first, and a record counted as a copy even if its package had expired before its contents were written. An independent tester of the fix showed that the default then failed on most archives that began late (`archive/test_late_archive_*.py`). `follower_of_two_cores_starts_where_a_late_archive_has_both` and `follower_starts_after_a_first_package_that_has_a_record_and_no_contents` have those cases.

**Option not taken.** Treating 0 as 1 would make the default fail for good on every archive that began late.

**Tests.** `follower_without_a_first_slot_starts_with_the_archive`, and `archive/test_archive_follower_omits_expired_history.py`. One assertion of `new_reader_gets_the_whole_history_after_every_voter_is_replaced` had the old default, and now expects all 143 packages.
