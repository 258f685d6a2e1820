# A retry after a put's timeout certified a second package

Found by an independent tester of the interfaces, with `gateway/test_gateway_retry_after_timeout_signs_second_package.py`.

**How it showed.** With two validators paused, a put timed out after its package was guaranteed. The retry got 200, and both packages were certified.

**Cause.** The gateway forgot a submission after any error.

**Fix.** After an unknown outcome it keeps the package's core and anchor until the signing window ends. A retry signs the same package again and submits that.

**Test.** `retry_after_a_timeout_submits_the_same_package`.

**Cost.** Such a retry uses no fallback core until that window ends.
