# Cancelled requests escaped the stream limit

An independent tester of the transport found it, with `transport/test_cancelled_streams_memory.py`. 86 MB of requests made a validator hold 6 GB.

**Cause.** quinn returns a stopped stream's credit, while its handler kept waiting.

**Fix.** The engine leaves new streams in quinn, where they keep their credit, while callers hold the limit. The handler of a read ends when its stream is stopped or its connection fails. A submission continues, since a builder may leave after its upload.

**Test.** `cancelled_streams_count_against_the_limit_until_their_caller_drops_them`.

**Cost and limits.** One allocation per served stream.
