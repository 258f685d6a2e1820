# A predecessor without its volume was released

An independent tester of replacements suspected it, and the simulation reproduced it. It has no script. A replaced validator on an empty directory was in `replaced_may_stop` while its successor lacked a certified shard.

**Cause.** The predecessor names its shards to the successor, and had none to name. The successor then recorded the release, so peers no longer waited for that key.

**Fix.** If its disk has no shard of its tenure, or has not closed those slots, a release also needs a successor that has caught up with its peers. It is either complete for the predecessor's tenure, or synced with no shard that it may still obtain. Completeness alone was rejected, because an uncertified guarantee and another index's silent predecessor would block the release until expiry.

**Test.** `predecessor_without_its_volume_may_not_stop_while_its_successor_lacks_shards`.

**A failed attempt.** The first version required this of every release. An independent tester showed with `handover/test_uncertified_guarantee_blocks_release.py` that one uncertified guarantee and one stopped or lying validator then kept a healthy predecessor running. The test is `uncertified_guarantee_and_a_stopped_validator_do_not_block_a_release`.

**Cost.** That wait remains for a predecessor without any shard.

**Limits.** A disk that was emptied while its key could still store shards, and has partly refilled, passes for the original. If fewer than R other validators hold a shard and the empty predecessor denies it too, the successor takes it for unrecoverable. More than a third of its assurers are then without their data.
