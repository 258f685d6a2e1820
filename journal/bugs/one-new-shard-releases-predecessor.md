# One new shard lets a predecessor without its volume be released

An independent tester of the last fixes showed it with `handover/test_one_new_shard_releases_predecessor.py`. A validator restarted without its volume shortly before its replacement, and was in `replaced_may_stop` while its successor lacked seven shards. `bugs/predecessor-without-volume-released.md` names this limit.

**Cause.** Since 4d36881, `has_tenure_data` takes one shard of the tenure and closed slots for an intact disk, although the predecessor itself counts missing shards.

**Fix.** The successor must also have caught up if the predecessor stores a guarantee of its tenure without the shard, unless more than a third of the validators deny holding theirs and fewer than R hold one. Denials alone prove nothing: an independent tester of the store's fixes showed with `handover/test_refills_release_predecessor.py` that refilling ones deny certified shards too. Counting every missing shard was rejected: an intact disk lacks those of uncertified reports, so `handover/test_uncertified_guarantee_blocks_release.py` would return. Two attempts brought it back too: counting only validators that have caught up, and requiring two thirds of denials.

**Test.** `one_new_shard_does_not_release_a_predecessor_without_its_volume` and `refilling_peers_do_not_release_a_predecessor_without_its_volume`.

**Cost.** One poll of all validators per pass, while the successor is behind and the predecessor lacks a shard.

**Limits.** A shard does not count if the emptied disk has not fetched its guarantee, or if fewer than R running validators have theirs. A liar whose claim raises the holders of an uncertified report to R blocks the release, as it blocks completeness. By the code, `tenures/uncertified_guarantee_blocks_release --liar` therefore shows its bug again.
