# Two refilling validators release a predecessor that lacks its volume

**Promise.** Stopping a validator in `replaced_may_stop` loses nothing. `journal/bugs/one-new-shard-releases-predecessor.md` names this limit of 10c5e72.

**Trigger.** As in `handover/test_one_new_shard_releases_predecessor.py`, and two other validators of six restart on empty disks.

**Seen.** The predecessor is in `replaced_may_stop` while its successor lacks seven of eight shards, in two of two runs. If the two keep their disks, it stays needed.

**Cause.** `may_lack_assured_shard` in `crates/node/src/custody/retirement.rs` takes three denials as proof that a report is uncertified. It counts the successor's own denial, and those of validators that are still refilling. The predecessor is thus released when the fewest shards remain.
