# Honest packages got no verdict once their parents had expired

The fix in `bugs/expired-forgery-validates-import.md` listed this as its limit, with the expected failure `expired_parents_beyond_the_matching_rate_are_verified`. It has no script. At 1,023 validators, only 3 parents per slot were recorded, and 340 rollups may each import one by hash. Refills or replacements of over a third also lost the verdict.

**Cause.** Every validator fetched every parent's package, to match it with the reports. A client then needed the root from two thirds, and counted a validator without any root as a contradiction.

**Fix.** The evidence has two parts, and only the cheap one needs many holders.

- At deletion, each validator saves the root of each shard under its package hash, core and anchor slot. That takes no request.
- The package verifies against its hash, so 16 validators that the hash selects keep it. A refilled or new holder copies it from another when it stores the child.

The client reads the core and the anchor slot from the package, and asks for that key. Those two fields select the guarantors, who could copy all the other fields anyway. It accepts a root that over a third name alone, if two thirds name no other. A retained parent has the same rule: a certified report has over a third of honest holders, so it is among any two thirds.

| Rejected | Reason |
|---|---|
| Fetch the packages in batches | A package with 3,072 imports has 104 KB, so each validator would fetch up to 35 MB per slot. |
| Let a sample match, and announce only forgeries | A lost announcement validates a forgery. |
| Keep the parent's shards | It can double the disk use. A short delay serves only recent parents. |
| Let the 16 keep the guarantee too, and drop the roots | Guarantors can sign a second report at any later time, and 16 cannot show that it was never certified. |

**Tests.** That test, `expired_parents_are_verified_after_refills_of_over_a_third`, and the store's `parent_packages_survive_a_full_disk_merges_and_power_losses_until_they_are_removed`. In `expired_dependency_is_verified_only_if_two_thirds_name_no_other_root`, all four liars now name another root, where two named none.

**Cost.** 120 bytes per expired package instead of 80, and one more request per audited parent. By calculation, 340 parents per slot give each of 1,023 validators 5.3 packages to fetch and keep, at 4/3 of their size. Holders ask each other first, with up to 15 requests per attempt. The first holder decodes the parent's bundle if no guarantor caches it. None of this was measured at that count.

**What remains.** The roots are not copied, so the verdict is lost once two thirds have been refilled or replaced between the parent's expiry and the audit (`expired_parents_are_verified_after_refills_of_two_thirds`). A refilled validator could poll for the parents by hash, but a report does not list the imports by root. Copying all roots from one peer would make a liar's vote permanent. Comparing them with a third needs a second set of seals, for expired slots, and was not built.

Counting empty replies was unsafe, and `bugs/refill-validates-false-mapping.md` restores the threshold of two thirds. See also `bugs/parent-stored-once-per-child.md`.
