# A request of `liars-batches` got no reply

A reviewer of the changed tests saw it once: 1 of 57 requests after a key update timed out, and neither side closed the connection.

**Cause.** A validator updates its QUIC keys early in each connection. aioquic let the mock start its own update before it had sent a packet with those keys, which RFC 9001, section 6.1, forbids. The validator then accepts none of its packets. The fault is the mock's.

**Evidence.** Against an unchanged validator, an update at that moment gave the same symptom on 5 of 5 connections. After one more round trip, 5 of 5 were answered. The original run left no packet trace, so the match is by symptom.

**Fix.** The mock first waits until a ping with the current keys is acknowledged. The assertion and its timeout are unchanged, and there is no separate test.

**Open.** The check still failed in three of four runs on a saturated host, so the symptom has another cause too.
