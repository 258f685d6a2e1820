# A stalled sync stopped all reads

An independent tester of custody found it: `storage/test_stalled_disk_blocks_reads.py`. After seven submissions to validators whose `fdatasync` was stalled, a fetch got no data, while `/ready` said 200.

**Cause.** Each signature waited for the signing log on a thread of `Pool::Short`, also after its cancellation, and reads share that pool. Only commits of shards were watched for stalls.

**Fix.** Signatures, tickets, the floor and the schedule use `run_durable_write`, which runs two jobs at a time. The other writers run one at a time each: ingest, the holder of the round lock, inheritance and addresses. The store calls its disk failing while any write or sync has taken 10 s.

**Tests.** The simulation's `reads_continue_while_many_signatures_wait_for_a_stalled_sync`, and the store's `a_disk_is_failing_while_a_sync_is_stalled`.

**Cost.** A third concurrent write waits for a sync. The first form had four threads of its own, and failed the limit of 26 per validator in `failure_mode_22_running_validators_need_no_new_thread`.
