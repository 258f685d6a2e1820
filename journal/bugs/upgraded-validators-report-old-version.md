# Upgraded validators reported the old version

An independent tester of upgrades saw it. It has no script. During a rolling upgrade, `versions` of `status` named all validators as 0.2.0.

**Cause.** The version had not been raised since that release.

**Fix.** The crates and the Python client are 0.3.0. The guide also says to run the new `status`, since the old one lacks `assuring_count`.

**Test.** `version_differs_from_each_release_with_upgrade_steps`.

**Cost.** None.
