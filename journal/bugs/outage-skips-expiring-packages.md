# A short outage made a follower skip packages near the end of retention

An independent tester of the core found it, with `follow/test_outage_skips_expiring_packages.py`, also in 5c6e8ca. Up to 4 of 24 Rust followers omitted retained packages without an error.

**Cause.** A complete poll passes the slots that expire within eight slots, whether or not a quorum has closed them. If the seals arrived but their lists did not, such a slot looked empty. Python lists those slots with CE 208, and fails if too few answer.

**Fix.** The poll fails, and is repeated, unless the lists of two thirds are known for each such slot. Those include an honest holder of every certified package, and a third of liars cannot withhold them. A new cursor is exempt, since it has no claim to packages that expire while it starts.

**Cost.** A cursor that close to its expiry waits a slot after such a failure, and may end with `ExpiredCursor`.

**Test.** `expiring_package_is_not_skipped_if_only_the_seals_arrive`.
