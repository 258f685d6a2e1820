# `replaced_may_stop` outlived the successor's disk

An independent tester of the operator's procedures found it (`handover/test_stale_may_stop.py`), after restoring a successor from a backup.

**Cause:** if a pass took over a second, CE 236 answered with the previous one, however old.

**Fix:** that result counts only if no successor has restarted since its pass began, and none counts a missing shard that the predecessor may have. The second condition covers damage that a running successor finds.

**The script was wrong at times,** also with `--control`. On a loaded machine, the predecessor's last epoch ended before it had stored the two newest shards, so `replaced_may_stop` was right. The script now has longer epochs, and requires that the predecessor has those shards.

**Test:** `earlier_pass_does_not_release_a_validator_whose_successor_has_lost_a_shard` fails without the conditions.

**Cost:** two more requests for such an answer. After a successor's restart, the answer is "still needed" for one pass.
