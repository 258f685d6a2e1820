# An auditing follower needed 0.9 s for each archived block

An independent tester of the builder's tools found it (D13), with `chains/test_archived_chain_syncs_one_block_per_second.py`. A follower could never catch up with blocks of 500 ms.

**Cause.** An audit looked each parent up on the network, and an unknown key takes 900 ms. Only then did it ask all validators for the expired root. The archive was not asked, and `follow` audited one block at a time.

**Fix.**

- A segments root that a follower of the same client has just read is certified, and needs no request (`parent_cache.rs`).
- For another parent of an old package, the audit asks the archive. A package hash counts only if the verified events of its whole anchor slot have one root, because the store could hide a second report (`archive/packages/parents.rs`). Pages of events are cached.
- Without an archive, the lookup and the request for the expired root run concurrently. "Old" includes the last signing window of retention, or a follower would pay 900 ms at that boundary until it had moved on again.
- `follow` audits 16 packages concurrently. The target's refine alone takes 50 to 100 ms for a large block.

| First attempt | Why it failed |
|---|---|
| Only ask the validators sooner | They keep roots for two retention periods. In the measurement, audits of release 0.4.0 stopped giving complete lines as the history aged. It also costs a request to every validator for each block. |
| Trust a package hash once this client has audited it | Concurrent audits finish in any order, and a resumed follower has no first audited parent, so none of its later blocks would count. |

**Tests.** `audit_of_an_archived_block_waits_for_no_lookup_of_its_parent` in the simulation fails without the fix, at 967 ms for each block. It requires under 100 ms with a round trip of 220 ms. Its first bound was 50 ms, which is what the simulation's random job times alone add up to. `store_that_hides_a_second_report_of_a_parent_verifies_no_mapping` guards the rule for hashes.

**Measured.** `follow --final --audit --json --archive` read a chain of published 1 MB blocks from a directory, over two retention periods after its last block. That was one host with six validators and a load above 90, the development build against release 0.4.0, in three alternating runs that include the command's start. The target makes 2 blocks per second. These blocks have no PVM refine, and S3 was not measured.

| Blocks per second | 0.4.0, 10 blocks | Now, 120 blocks |
|---|---|---|
| Import by segments root | 1.1, 1.1, 1.1 | 64, 51, 101 |
| Import by package hash | 1.0, 1.0, 1.1 | 67, 77, 67 |

**Cost.** An import by package hash reads three more objects. Imports by hash in the first 64 events of a late archive are left to the validators.
