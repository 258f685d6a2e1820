# A builder got 1.5 times its quota by leaving out each guarantor in turn

**Found by** an independent tester of the data path: 54 packages in 30 slots with `packages_per_slot = 1`, against a documented 51.

**Cause.** The rates assume that all three guarantors count each package. Since CE 252, the builder decides who gets one, so each counted two thirds. The byte quota and the equal split of a core use the same counters.

**Fix.** Half a slot after it has signed, a guarantor sends the package without its bundle to each co-guarantor that has shown no sign of it and was sent no share. That is CE 244 with the new route `Announcement`. The receiver verifies the builder's token, charges the package as a share, and creates no job. Both signers announce it, and a late copy may follow, but it is charged once.

| Option | Why it lost |
|---|---|
| Sharing the whole bundle | The third would compute and scatter a package that already has its receipt. |
| Announcing after `NotFound` on CE 203 | That takes 3 s, which with short slots is most of a rotation. |
| Counting from the guarantee that arrives with a shard | A report has only the authorizer's hash, and does not show whether its exports overlap. |

**Cost.** Nothing if all three sign within half a slot, and otherwise up to two short streams. A validator of 0.4.0 refuses the route as malformed, which the sender ignores, so the bound holds once a group is upgraded.

**Tests.** `builder_that_leaves_out_each_guarantor_in_turn_stays_within_its_quota` and `admission/test_guarantor_pairs_exceed_quota.py`.
