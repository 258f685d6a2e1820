# Two read errors made a leader propose two blocks in one round

An independent tester of the system's limits found it (A6, K2), with `storage/test_read_errors_erase_votes.py`. After a restart in which two reads of its log failed, a leader proposed a second header for the same height and round, and logged nothing.

**Cause.** `CheckpointLog` retried once, erased the checkpoint that it could not read, and returned the older generation as a success. An unreadable append dropped all later votes likewise.

**Fix.** An unreadable block is an error, and nothing is written. The driver logs it and tries again each second. A block that never becomes readable must not exclude the validator for good, so it also polls the heads. If a quorum is at most at height H, its last vote was for block H + 2. Once more than a third have block H + 3, it discards the unreadable blocks, and the start poll, which now begins only after the replay, keeps it from voting below H + 3.

The first version kept the bound of its first poll, which one false head could raise for good. An independent tester of the fix found that (`storage/test_false_head_keeps_unreadable_log.py`). It now takes the least bound of all polls, and `one_false_head_does_not_keep_an_unreadable_log_forever` fails without that.

**The same mistake elsewhere.** A validator that had not replayed its log answered `GetHead` with height 0, which could let a peer confirm a stale head. It now refuses.

**Tests.** `validator_keeps_an_unreadable_log_and_does_not_vote_until_it_is_readable` fails on e94e9b63. `unreadable_block_is_an_error_and_loses_no_item` checks the store.

**A replaced test.** `validator_with_an_unreadable_log_votes_again` killed two other validators at the moment of the restart, and required the vote of the one that could not read its votes. That is the bug. `validator_with_an_unreadable_log_votes_again_at_later_heights` has the same faults and bound, and waits two slots before it kills them.

**Cost.** With a permanently bad block, the validator neither votes nor assures for about five seconds. If the halted ledger needs its vote, it stays halted until the operator deletes `ledger/` or another validator returns.

**Left alone.** A block that reads without an error and fails its checksum still shortens the log, because it cannot be told from a torn write. That counts as lost data.
