# A long `block_ms` failed most puts of a default gateway

An independent tester found it with `gateway/test_long_block_interval_fails_puts.py`. With `block_ms = 60000`, puts got 503 after 90 s, and each retry published the input again.

**Cause.** Both the request's timeout and the wait for the certification ignored the interval.

**Fix.** Both are extended by six times the part of the interval above 10 s. A put needs three blocks, and one more for each lying leader.

**Options that failed.** Extending only the wait passed the system test, whose batcher retries, but most first requests still got 503. A minimum of several intervals would override a short `--timeout-secs` on ordinary networks.

**Cost.** In a halt of a ledger with such an interval, a put fails later than before.

**Test.** `put_waits_for_the_longest_block_interval` fails without either part.
