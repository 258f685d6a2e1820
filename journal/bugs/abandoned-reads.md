# Abandoned reads blocked other readers

An independent tester of the transport found it, with `transport/test_abandoned_reads.py`. 5 MB of CE 140 requests blocked reads for minutes after their sender had left.

**Cause.** Each part read and hashed a whole shard, and the handler never noticed that its connection had ended.

**Fix.** The handler ends with its stream. Each record is hashed once per request, and not for an empty part. A validator's job waits behind at most one client job per thread.

**Test.** `stalled_and_cancelled_streams_of_every_kind_leave_no_handler_and_stop_nobody` and `parts_that_repeat_a_record_keep_their_order`.

**Cost and limits.** No test counts the hashing of a sender that stays connected.

The flood test first failed after 29 stream kinds. Its mock validator never accepted the streams that the node opened, so their unread data used up the connection's flow control credit. It now discards them.
