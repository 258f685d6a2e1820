# Read errors during one start erased an intact section

An independent tester of storage found it: `storage/test_startup_read_errors_erase_section.py`.

**Cause.** The scan skipped unreadable ranges without a trace. Recovery truncated them as a torn write, expiry took a highest anchor of 0 as expired, and a rebuilt run omitted them for good.

**Fix.** Recovery removes only readable zeros. A section whose scan met a read error, or that has content but no entry, is kept for a retention window from that start. Its runs omit it from their footer, so the next start scans it again, and they are not merged.

**Tests.** The store's `restore::a_mixture_of_old_missing_and_unreadable_files_holds_exactly_its_intact_records` and `a_section_that_stays_unreadable_expires_after_a_whole_retention_window`.

**Cost.** Each restart renews that window while the section stays unreadable. Torn tails stay until their section expires.

**The same mistake in small files.** A log with an unreadable block was rewritten without its items. It is now continued after its end, and the signing log is kept until its next compaction. A start that can read neither `closed-slots` nor `checkpoint` fails, because it would forget its withdrawals and overwrite them. Other state values are replaced by newer ones, or come from peers. A lost `identity` is restored from the newest section, whose salt the logs have. The tests are `log_items_that_are_unreadable_for_one_start_return`, `start_fails_while_read_errors_hide_both_copies_of_the_closure` and `a_lost_identity_is_restored_with_the_salt_of_the_newest_section`. The random simulation no longer makes both copies of the closure unreadable, as with the header.
