# A shared clock error deleted all data

An independent tester of the known issues found it, with `known/shared_clock_error_deletes_data`. Four of six clocks were two hours ahead for 15 s, and all six validators deleted a package 49 s into its hour of retention.

**Cause.** Deletion followed any time that two thirds confirmed, and readers refused by the same slot count without trying.

**Fix.** `chain/retention.rs` keeps marks of running time and confirmed time. Deletion uses the lowest extrapolated mark, and a mark lasts for one retention period after its successor. Clients read first, and so must authenticate expired reports too, or a forged one would become readable. The verifier refuses an admitted report only if it is deletable: by the local clock, a jump during a round could close a slot without a certified report. That last case was found by reading, and has no test.

Two designs were rejected. Deleting at double speed loses data at half its retention. Freezing deletion while an offset exists fills the disks, because the offset stays.

**Repair.** A validator repairs its missing and damaged shards until it deletes them, and not only until the network's slot expires them. The test is `shard_that_a_shared_clock_jump_has_overtaken_is_repaired`.

**Copies.** `bugs/overtaken-data-not-copied.md` covers empty disks and successors, and says why such data is neither listed nor imported.

**Test.** `shared_clock_jump_neither_shortens_retention_nor_prevents_expiry`, with and without a restart. It also checks that packages from before and after the jump are deleted.

**Cost.** One more small sync per slot. In the unit tests' model, with 10,000 slots of retention, at most 10,050 packages are stored after a jump and 10,100 during slewing. Downtime cannot be told from a jump across a restart, so it delays deletion by its length for one retention period: 1/28 more disk per day. Expired data is readable until it is deleted, and a read of deleted data asks the validators before it fails.
