# Anyone could spend a rollup's quota

An independent tester of the guarantor found it, with `admission/test_replay_spends_quota.py`. After a client repeated its packages to the next group, eight of ten new ones missed their slot.

**Cause.** A certified package was new to the next group, which charged its builder for the header alone.

**Fix.** Admission looks for a stored guarantee of a package that is anchored before the rotation. Such a package has a separate rate, and is not counted against new ones.

**Test.** `repeated_packages_of_the_previous_group_do_not_use_their_builders_quota`.

**Cost and limits.** One lookup per such package. A guarantor that lacks the guarantee still charges the builder.
