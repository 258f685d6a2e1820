# Liars made two successors of silent validators deny a certified package

An independent tester of the handover fixes found it, with `handover/test_liars_make_successors_deny_package.py`. With one liar of six, no receipt could be collected, which was new since [successors stopped counting each other](successors-verify-each-other.md). With two, `list` omitted the package.

**Cause.** Three verified holders and one exclusion are too few to verify the report, so both successors quarantined it. Their seals called it unsure, and CE 232 denied their shards. Clients took both for a "no".

**First attempt.** No rule on seals can help: the same seals arise if two of those holders lie and both predecessors have excluded an expired report. That argument overlooked other evidence.

**Fix.** A certified report cannot have expired, and validators already record which reports had a quorum of shard holders. A successor needs no verification of a report that it has counted itself, or that more than a third confirm over CE 243. The second also admits a report that it never held.

A report that nobody has counted still goes into quarantine, but is not denied. Rust's listing no longer counts an unsure validator against a report, which Python's never did. CE 232 answers `NotSynced` for such a report, so `is_certified` is unknown.

**A second cause.** The model had never combined silent predecessors with lost disks. Once it did, a wiped excluder admitted an expired report on the word of unverified successors, and then helped to verify them. Every validator now counts only verified statements towards the two thirds that have not excluded a report. `docs/guarantees.md` drops both conditions on replaced validators.

**Tests.** These fail without the fix: `successors_of_silent_validators_assure_a_certified_package_that_liars_exclude`, `successors_that_cannot_verify_a_certified_package_do_not_deny_it` and `wiped_validator_admits_no_expired_report_on_the_word_of_unverified_successors`. The model has both new rules and a mutation of each. It combines them with lost disks for six validators, and checks nine without. Nine with lost disks was stopped after 30 minutes, unfinished and without a violation. Three older tests of `takeovers.rs` now prevent the counts, or they would no longer reach the verification.

**Cost.** Every validator that reads a successor's seal of inherited slots first sends it CE 238. A validator that lacks an uncounted report may wait for a successor's verification. A successor with a counted history reads fewer seals.

**Limit.** If the predecessors went down before any validator had counted the report, a liar can still delay a new receipt until one of them returns. That is three faults of six.
