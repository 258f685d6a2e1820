# Read errors during one start erased an intact section

An independent tester of storage found it: `storage/startup_read_errors_erase_section`.

**Cause.** The scan skipped unreadable ranges without a trace. Recovery truncated them as a torn write, expiry took a highest anchor of 0 as expired, and a rebuilt run omitted them for good.

**Fix.** Recovery removes only readable zeros. A section whose scan met a read error, or that has content but no entry, is kept for a retention window from that start. Its runs omit it from their footer, so the next start scans it again, and they are not merged.

**Tests.** The store's `restore::a_mixture_of_old_missing_and_unreadable_files_holds_exactly_its_intact_records` and `a_section_that_stays_unreadable_expires_after_a_whole_retention_window`.

**Cost.** Each restart renews that window while the section stays unreadable. Torn tails stay until their section expires.
