# A request of `liars-batches` got no reply

A reviewer of the changed tests saw it once: 1 of 57 requests after a key update timed out, and neither side closed the connection.

**Cause.** A validator updates its QUIC keys early in each connection. aioquic let the mock start its own update before it had sent a packet with those keys, which RFC 9001, section 6.1, forbids. The validator then accepts none of its packets. The fault is the mock's.

**Evidence.** Against an unchanged validator, an update at that moment gave the same symptom on 5 of 5 connections. After one more round trip, 5 of 5 were answered. The original run left no packet trace, so the match is by symptom.

**Fix.** The mock first waits until a ping with the current keys is acknowledged. The assertion and its timeout are unchanged, and there is no separate test.

**The likelier cause.** With that fix, the check still failed in four of seven runs on a saturated host. Six of them had tracing and twice the rate of updates. The mock's event loop falls behind: at the one failure with socket statistics, its own socket had 5.9 MB unread and 639 drops, and its round trip took 4 s. A request without any TLS message took 7 s in those runs. aioquic also discards the old keys at once, and with them every packet in that backlog, 142 in this case.

So the timeout of 8 s includes the mock's own delay. It is unchanged, and the profile can still fail on a saturated host.
