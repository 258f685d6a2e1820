# Python failed concurrent reads that needed over 15 s together

An independent tester of the clients and connectors found it, with `reads/test_python_queued_reads_called_unavailable.py`. At 30 Mbit/s, 6 of 12 reads of 12 MB raised `UnavailableError`.

**Cause.** A stream's timeout counted the time in which the link carried the client's other replies.

**Fix.** A read takes one more of the client's eight permits for each 256 KiB, so a large one runs alone. That assumes a rate, so a read that fails after 2 s or more, while others have received data, is repeated alone.

**Test.** `test_reads_succeed_on_a_link_that_carries_one_reply_at_a_time`.

**Rejected, and not built.** With silence measured per connection, every waiting read would still hedge to all its sources, and a follower's polls would hide a mute stream.

**Cost.** One client's reads of 1.75 MiB or more do not overlap, and one that waits for dead or busy validators delays the others.
