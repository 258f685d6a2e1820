# An unsure successor released a predecessor without its volume

An independent tester of the handover fixes found it, with `handover/test_unsure_successor_releases_empty_predecessor.py`. It needs three faulty assurers of six.

**Cause.** `check_caught_up` accepted a successor that is synced and lacks no shard, and an unsure report counts as neither.

**Fix.** It requires an `unsynced_slot_count` of 0, which covers the unsure reports that may be certified.

**Test.** `predecessor_without_its_volume_may_not_stop_while_its_successor_is_unsure`.

**Cost.** A predecessor without shards waits until such a report is decided.
