# `status` sampled a package that was expiring

An independent tester of the operator's tools found it, with `status/test_status_samples_expiring_package.py`. About 1% of runs on a healthy network reported too few holders.

**Cause.** The first sample came from the oldest retained slot, and refusals after its expiry counted as missing holders.

**Fix.** A package that may have expired by the end of its count is left out, and the next one is tried.

**Test.** `package_that_expires_during_the_count_is_not_sampled`.

**Cost and limits.** None.
