# Receipts from just before a mass fault were never certified

In `repair-full-count` on 32 machines, 181 receipts of the slots before the return of 340 validators and before the loss of 337 disks were still pending at the end. An independent tester of the ledger had found a related bug with six validators: one voter's empty contribution delayed certification by over a minute (`ledger/test_empty_contribution_delays_certification.py`).

**Cause.** Such a package has exactly 683 holders, or few more, so a block certifies it only with the statement of each. The run's logs do not show single entries. Each of these causes was found by reading, and is reproduced by a test.

1. A leader proposed once any 683 voters had contributed and 250 ms had passed. After the return, voters without the shard made up that number, and the slowest holders were left out.
2. If statements differ, the leader asks for one common statement. That keeps 43 spare signers, and so leaves out every entry with fewer than 726 holders. From an entry's third listing on, nothing limited that.
3. Each miss doubled the entry's delay, up to 16 blocks, which took a minute or more.

The loss of 337 disks then left fewer than 683 holders, after which only repair can help, and that restored 1% of the shards. A validator also repairs a pending package only once its slot has closed, which is up to 17 slots later.

**Fix.**

1. The leader waits 250 ms longer with each listing, while the missing statements of reachable voters could decide an entry. The wait ends 250 ms before the voters' timeout. At the highest retry count it does not trust unverified statements either.
2. Every second block uses single statements if the common one leaves out an old entry that a quorum holds.
3. An entry that the leader holds is listed again after 1, 1, 1, 3 and then every 5 blocks.

No rule of validity changes.

**Cost.** Faulty guarantors and silent voters together can make each block 0.5 s later, and every second one carry single signatures. A voter that is always more than 0.75 s behind the leader still counts only in later rounds.

**Tests.** `leader_waits_longer_for_a_deciding_statement_with_each_listing`, `entry_with_a_bare_quorum_of_holders_is_certified_although_statements_differ` and `report_whose_shards_are_late_is_certified_without_a_further_delay` fail without the fix. The system test passes, with a longest wait of 14 s. A second run on 32 machines, which also had faster repair, certified every receipt.
