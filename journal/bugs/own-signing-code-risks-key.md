# Our own AVX2 code computed signing nonces

A reviewer of the design found it by reading (K24, R11). A wrong nonce point that is still on the curve reveals the key as soon as the library signs the same message, and the code had no timing test. No fault was found in it.

**Fix.** The code is deleted, and AWS-LC makes every signature. Batch verification stays, since it handles no secret.

**Test.** None can fail for deleted code that gave equal signatures.

**Cost.** 4.4 µs per assurance by the [earlier measurement](../package-cost.md), or 0.3% of one CPU at the second target.
