# One uncertified guarantee blocked all later replacements

An independent tester of the known issues found it, with `handover/test_uncertified_guarantee_blocks_replacement.py`: the authority deferred a second replacement for good.

**Cause.** A report had R - 1 shards. Every validator counted a stopped predecessor as a possible further holder, although it had been released, and so stayed incomplete.

**Fix.** A predecessor ends each successful pass with CE 237, and answers `may_stop` only after its successor has saved that. It passes on the releases that it has itself received. When a former holder is unreachable, a poll asks the index's current holder over CE 238, and does not wait for a released one. A liar can thus deny only its own index's shard, which it could do before.

The successor cannot poll CE 236 instead, because the operator may stop the predecessor between two polls.

**Test.** `uncertified_guarantee_leaves_no_successor_incomplete_after_a_release` replaces one index twice, and fails if polls ignore releases.

**Cost.** One request per poll and unreachable former holder, and the state file `released-predecessors`. A successor with a full disk releases nobody.

**What remains.** A successor that loses its disk, or whose predecessor ran an earlier release, has no record. `lost_predecessor` then has the same effect.
