# `status` sampled an uncertified package

An independent tester of the operator's procedures found it, with `status/test_status_samples_uncertified_package.py`. `fewest_holders` was 3 of 12 on a healthy network.

**Cause.** Any guarantee of one validator could be a sample.

**Fix.** If fewer than a quorum hold a package and some deny it, it is left out while it is recent, or if two thirds have excluded it.

**Test.** `uncertified_package_is_not_sampled`. `lost_disks_lower_the_holder_count` shows that a real loss is still reported.

**Cost and limits.** Such a package costs one reading of the seals. If two thirds of the disks are lost together, those validators exclude the lost packages, which then look uncertified and are not sampled. A test of that case failed, and nothing that validators store tells the two apart.
