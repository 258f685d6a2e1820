# Incomplete requests were not counted

An independent tester of the transport found it, with `transport/test_schedule_offer_memory.py`. Each connection made a validator hold 512 MiB.

**Cause.** Bytes were credited as soon as a handler had read them.

**Fix.** A request stays charged to its connection until its handler ends, and its buffer grows only with the bytes that arrive. Replies to clients that no other budget covers are charged too.

**Test.** `incomplete_requests_count_against_the_buffer_limit`.

**Cost and limits.** Clients that together fetch over 128 MiB of schedule records at once lose connections.
