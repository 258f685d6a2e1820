# One full disk made every ticket fail

It was a documented limit, which an independent tester reproduced with `tickets/test_full_disk_fails_tickets.py`. All tickets of the five healthy validators were `Unacknowledged`.

**Cause.** A recipient acknowledges only what it has stored, and a pool took its disk space as tickets arrived.

**Fix.** `logs/~reserve` holds the space of one pool. A new pool takes it, and an expired pool's file replaces it, so the space never returns to the file system. The sender's log names the validators that did not acknowledge.

**Test.** `disk_without_free_blocks_fails_no_ticket_in_later_epochs` and `recycled_log_space_serves_a_full_disk_without_its_old_items`.

**Cost.** Three files of about 2.2 MB at 1,023 validators and two tickets each, of which one is zeroed per epoch.

**What remains.** A validator that restarts on a full disk cannot rewrite its open pools, and a file system that copies on write does not overwrite in place. Senders are then told `Unacknowledged`, as for a validator that refuses on purpose.

**Failed attempts.** The first version left a pool without space if it opened just before the old one expired. An empty log now takes the reserve after a failed append.
