Status: open

# An unsure successor releases a predecessor without its volume

An independent tester of the handover fixes found it, with `tenures/unsure_successor_releases_empty_predecessor`. It needs three faulty assurers of six.

**Cause.** `check_caught_up` accepts a successor that is synced and lacks no shard, and an unsure report counts as neither.

**Test.** The script.
