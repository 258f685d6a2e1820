# After one refill, `audit` called a false mapping valid

An independent tester of the custody and audit fixes found it, with `imports/test_refill_validates_false_mapping.py`. The fix in `bugs/expired-parents-unverified.md` had caused it.

**Cause.** Both clients counted an empty reply to CE 253 among the two thirds that include an honest holder of every certified report. A refilled holder also replies empty. So two liars, one honest holder of an uncertified report and one refilled validator confirmed that report's root.

**Fix.** Two thirds must name a package hash's root, and no other. An import by segments root still needs only over a third, since it has no mapping that could be false.

| Rejected, without being built | Reason |
|---|---|
| Count an empty reply from a validator that had the slot's history at its expiry | A damaged file or a restart on a full disk also loses roots. It gains little, since such a validator has repaired the shard of a certified parent. |
| Count empty replies if nobody names another root | The holders of the certified report may be the silent and the refilled ones. |
| Name a root only for a slot that was closed before it expired, and accept over a third | It may be safe, but each root would also have to record the unsure reports and the missing shards of its key. |

**Tests.** `refilled_validators_do_not_confirm_one_of_two_roots`, `import_by_root_is_verified_after_refills_of_over_a_third` and `test_empty_replies_do_not_confirm_an_expired_root`. `expired_dependency_is_verified_only_by_the_roots_of_two_thirds` has its name and its empty replies again.

**Cost.** A dependency by hash loses its verdict once over a third of the validators, instead of two thirds, have been refilled or replaced since it expired. `expired_parents_are_verified_after_refills_of_over_a_third` is now that expected failure, and `expired_parents_are_verified_after_refills_of_up_to_a_third` has its other checks.

`imports/test_short_outage_skips_audit.py` refills three of six validators, so it then stopped at its requirement that `audit` succeeds. Three roots and three empty replies could also come from two liars, the holder of a second report and three refilled holders of the certified one. Its own cause is that of `bugs/outage-leaves-import-unaudited.md`.

The repair in `bugs/outage-after-refills-stalls-audit.md` later made that script and the expected failure pass.
