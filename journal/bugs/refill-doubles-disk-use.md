# A refilled disk needed up to twice the documented space

Independent testers of custody and of the operator's tools found it: `repair/test_refill_doubles_disk_use.py` and `handover/test_successor_needs_twice_the_disk.py`. A successor, or a validator on an empty disk, deleted nothing for a retention period, and two such disks filled and stopped receipts.

**Cause.** Old and live shards share the active section, which is deleted only when its newest anchor has expired.

**Fix.** A section also closes once its backfilled entries are a sixteenth of the store. When those have expired and are at least half of it, the other entries are appended again, and the section is deleted. The deletion waits for a checkpoint that counts the copies, so that no start or backup takes it for a loss or misses one. A section with a damaged or unreadable entry is not relocated.

**Rejected.** A second active section would break the order of locations, on which the index, recovery and earlier releases rest. Punching holes would leave index rows without entries. A first version counted only entries older than a quarter of retention as backfilled, and closed no section below 1 MiB of them; `repair/test_old_backup_doubles_disk_use.py` then measured 1.26. Relocating at a fixed share of expired bytes would move half of the refill into live sections, where it would stay.

**Tests.** The store's `a_refilled_disk_needs_little_more_than_the_retention_window`, `relocation_keeps_every_retained_record_and_is_no_loss` and `a_section_with_a_record_that_cannot_be_copied_is_kept`.

**Cost.** The live shards that arrived during a refill are written twice. Entries of the last eighth of retention before the refill still wait for their section. A refill that is slower than the live load gains nothing.
