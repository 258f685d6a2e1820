# A failed lookup made a follower skip a waiting package

An independent tester of the core found it, with `follow/test_failed_lookup_skips_waiting_package.py`. 8 of 20 Rust followers let a certified package expire without an error.

**Cause.** An undecided report whose guarantee was not found counted as uncertified, even if its lookup had failed.

**Fix.** Such a report counts as uncertified only if two thirds of the indices deny its shards (CE 232), as in Python. A predecessor that holds the shard overrules its successor's denial.

**Rejected.** Requiring a lookup that two thirds deny. Validators that are unsure of an invented report do not deny it, so a liar could end followers with `ExpiredCursor`.

**Cost.** While a cursor has such a report, each complete poll sends one more request to every validator and its predecessors.

**Test.** `waiting_package_expires_silently_only_if_its_shards_are_denied`.
