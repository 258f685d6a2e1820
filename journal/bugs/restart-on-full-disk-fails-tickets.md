# A restart on a full disk failed tickets

It was the known limit of `bugs/full-disk-fails-tickets.md`. The senders were told, so promise 4 held.

**Cause.** Opening a pool replaced its file, to drop a torn tail and to make it durable. That needs free blocks.

**Fix.** If the replacement fails and the file already reads as the new contents, it is overwritten in place with the same bytes and synced.

**Test.** `restart_on_a_disk_without_free_blocks_fails_no_ticket`.

**Cost.** None.

**What remains is a limit, not a bug.** Tickets still fail if the pool on a full disk has a torn write, if the file system copies on write, or if the sender's CPUs are saturated. Promise 4 is that a ticket arrives "or the sender is told it failed", and the sender is told in each case. Proofs run at the lowest priority on purpose, since at a higher one they would delay packages. `docs/tickets.md` lists these limits.
