# One stream stopped a validator

An independent tester of the transport found it, with `transport/test_stream_timeout_panic.py`. A stream without its first byte exceeded the reassembly limit just as it timed out, and the driver panicked.

**Cause.** `try_read` evicted the connection, which removed the stream that its caller was using. `fail_streams` had the same nesting.

**Fix.** A read only marks the connection, and the driver evicts it afterwards.

**Test.** `stream_that_exceeds_the_reassembly_limit_at_its_timeout_ends_only_its_connection`. With the eviction back in `try_read`, it fails with the driver's panic.

**Cost and limits.** None. The driver does not catch panics, because all connections share its state, so another panic there would still stop the node.
