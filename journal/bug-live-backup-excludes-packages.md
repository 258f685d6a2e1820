# A validator that started without some entries was called whole

Independent testers of the operator's tools and of custody found it: `operator/live_backup_excludes_packages`, `custody/lost_entries_reported_whole` and `procedures/restore_over_newer_index`. A restored copy of a running validator lacked the packages certified during the copy, was reported whole, and excluded them. Successive restores destroyed them.

**Cause.** An exclusion is stored as absence from a closed slot, and nothing tied `closed-slots` or an index run to the sections.

**Fix.** `state/checkpoint` holds the closure with each section's salt, highest anchor and entry count. A start that finds fewer unexpired entries reopens all slots and keeps the withdrawals. Slots that no checkpoint covers are swept at once, and are unsynced until then. A run that needs more bytes than its section has is rebuilt.

**Rejected.** File lengths prove nothing, because appends prefill zeros. Plain counts let later entries offset a loss, so the checkpoint also has its end location. No clock is confirmed at start-up, so `state/expired-end` tells expiry from loss.

**Tests.** The simulation's `restores`, and the store's `checkpoint` and `restore`.

**Cost.** Two more syncs for each change of the closure and each expiry. One sweep after the upgrade. A validator that reopens forgets the exclusions of reports that it never stored, as an empty disk does.

**Remaining.** If a copy has a hole inside a section, a later run that covers the hole, and the section's bytes up to that run's end, only a read or the scrub finds the hole.
