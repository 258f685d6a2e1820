# Stateless resets

## Problem

`quic.rs` had quinn's reset interval at zero and used random connection IDs, which cannot be validated. Any short
datagram drew a reset, at any rate, so two UDP services could be made to answer each other. But a restarted validator
must reset up to 1,022 peers and 1,024 clients at once, and only a reset tells a client of the restart within 10 s.

## Options

| Option | Result |
|---|---|
| quinn's `HashedConnectionIdGenerator::from_key` | Rejected from its source (0.11.19), and not built. Its nonce has 3 bytes, so one key has 2^24 IDs. An ID determines its reset token, and our key outlives a restart. IDs would repeat, which RFC 9000, section 10.3.2, forbids with a static key, and anyone could collect the tokens of all unused ones. |
| An ID of 5 random bytes and a BLAKE3 tag of 3 | Chosen. 200 invented IDs get no reset. The length stays 8, so the tokens of 0.3.0's connections still match. |
| One reset per 20 ms for all addresses, as quinn's `min_reset_interval` | 64 simultaneous clients no longer learn of a restart in one round trip. All peers would need 20 s or more. |
| One reset per 20 ms for each address, and 1,024 in all | Chosen. 200 packets in 200 ms get 10 resets, and the 64 clients get theirs at once. |

## The upgrade

The IDs of 0.3.0 have no tag. Validators are not affected, because a restarted one dials them. Clients are. On one host, a gateway
of 0.3.0 stayed idle while six validators were killed and restarted one by one, and then served a get (one run each):

| Restarted as | First input after |
|---|---|
| 0.3.0 | 0.12 s |
| This release, resetting only tagged IDs | 10.3 s, and two 503s |
| This release, resetting any ID for 10 minutes | 0.15 s |

Those 10 minutes apply only to the first run on a data directory of an earlier release, which `state/tagged-connection-ids` marks.
Applying them to every start would need no file, but would leave each restart without the protection. A validator that is
upgraded onto an empty disk, or restarts within those minutes, makes a client wait 10 s once.

## Requests on a stale connection

A reset only made the request fail sooner, so after a rolling restart an idle client's first poll counted every validator as down.
`request::start_call` now sends a request once more if it loses its connection before the first reply. It does not ask why: the
transport gives the cause only as text, and one repetition is bounded. Submissions already retry through their failover.
