# A review against the specifications

## Problem

The tests check coreguard against its own reading of JAMNP-S, the Gray Paper and its libraries. A
wrong reading would pass them all. A model that had written none of the code read it beside JAMNP-S
(commit e0b7d29), the Gray Paper v0.7.2 and the sources of the locked crate versions. "Matches" below
means by reading, unless a test is named. No other JAM implementation was run.

## Defects

The tests of 1 to 3 were run against the old code, and failed as described.

| | Defect | Fix | Test |
|---|---|---|---|
| 1 | **One faulty validator could crash a peer that dialed it.** quinn ends a connection inside `poll_transmit` if a Retry token leaves no room in the Initial packet. The driver polls events before transmitting, so it removed the connection while its peer entry still named it, and the next use panicked. | Events are polled again if the connection has drained | `network::handshakes` |
| 2 | **Stream limits grew without bound, also between honest peers.** `max_concurrent_streams` returns the allocated count, not the limit. Returning credit early wrote that count back as the limit, so each overlapping reply added one stream, and its table entries, for good. A limit of 5 was 22 after 20 pairs of requests. | The connection keeps its limit. Early credit stops at twice that. | `network::outsiders` |
| 3 | **A partition with a wrong clock deleted retained data** (P2). Nine of 15 validators, cut off and a day ahead, expired their shards. | [Two thirds confirm the time of expiry](#a-shared-wrong-clock) | `simulation::storage` |
| 4 | **Validators could make a node buffer 48 MiB each, for ever**: 16 GiB from 341 (computed). | [A limit of 512 MiB, and a timeout](#memory-that-validators-control) | `network::buffers` |
| 5 | **`audit` passed packages that no honest guarantor admits**: with an import or prerequisite that was never guaranteed, or from a builder or program that the schedule does not list. | [It checks both](#audits) | `simulation::audits` |
| 6 | **No verifier could use later records against a retired authority key.** | [`--records` and `--online`](#a-retired-authority-key) | `protocol::receipt`, `cli::devnet`, Python's `test_receipts` |
| 7 | **The authority accepted keys of small order.** Under ZIP 215 anyone can sign for them, and zero is one: as `next_authority`, it would hand the network to everyone. | The desired state refuses them | `client::authority`, `protocol::signatures` |
| 8 | The testbed recorded a forwarded assurance as its forwarder's if the index matched, though a successor may have signed it. | Nodes whose index changes hands verify the signature, with the same function as the simulation | `testbed::validator::tests` |

After fixes 2 to 8, debug builds passed 150 simulation seeds, the black-box `expiry` profile (seed 7)
and the scenarios `partition-across-epoch` and `power-loss-during-expiry`. The cost of the byte
accounts on validators' connections was not measured.

## JAMNP-S

| Point | Result |
|---|---|
| TLS 1.3, certificates on both sides, name derived from the key, ALPN with and without `/builder` | Matches. webpki lists only valid DNS names, so a second name of another kind is ignored: listed. |
| Preferred initiator; mesh of the previous, current and next epochs | Matches. The 300 ms fallback, the change at the epoch's first slot and the lack of reserved builder connections were not listed. |
| Kind byte, `u32` lengths, FIN in both directions, reset as rejection | Matches. Stopping a duplicate upload was listed for CE 134 only. |
| Grid width | Matches. Only rows are used, for relays. |
| CE 131, 132: layout; proxy from the last four bytes, big-endian, in the next epoch's set; slots 30, 50 and 250 | Matches. Forwarding on CE 221 over 85% of the window was in docs/tickets.md but not among the deviations. |
| CE 133, 146: message order, the limit of 200 KiB, authorization before data | Matches. Mappings must be sorted and exact: listed. |
| CE 134: header with shard count, one bundle message, reply | Matches |
| CE 135, 136, 147 | Match |
| Shard assignment | Matches. The text gives R as both 2 and 3 at six validators; `jam-types` has 3. |
| CE 137, 138, 140: order of justification entries, discriminators, proof pages after exports | Match |
| CE 139, 148: limits of 6,144 and 3,072, one message for all shards or proofs | Match |

## Gray Paper

| Point | Result |
|---|---|
| Limits on imports, exports, extrinsics, dependencies, input bytes and output | Match. The sums of `jam-types` saturate or cannot overflow. Equal gas sums were already listed. |
| Digest fields, authorizer hash, keys of the mappings, bundle layout | Match |
| Failed items export zeros; `OutputOversize` comes before `BadExports` | Matches. Read literally, the text also reports `BadExports` for a panic with declared exports: listed. |
| Assignment: shuffle, rotation, two or three ordered signers, signed message | Matches. The age of dependencies and of the guarantee's slot were not listed. |
| `N`, `T`, the constant-depth tree, `J`, pages and their padding | Match. The well-balanced root hashes a lone leaf, which cannot occur: one export has a proof page too. |
| Erasure root, padding, transposition | Match. The code follows the vectors rather than the text, as already listed. |
| Tickets: VRF input, empty additional data, ID, attempt bound, padding point | Match. The choice of entropy and the untruncated pool were not listed. |

## Libraries

| Crate | Point | Result |
|---|---|---|
| quinn-proto 0.11.19 | Order of polls | It recommends transmit, timeout, endpoint events, events. The driver polls events first, to answer in the same packet, and timeout last. That caused defect 1. |
| | Monotonic time across `handle_event` and `handle_timeout` | Holds |
| | Stream limits, receive windows | Defects 2 and 4. Credit cannot be retracted. |
| | Frame counters | They include frames that a closed connection discards, so the accounts skip those. |
| | Reassembly | Tiny frames are defragmented and their count is capped. Over-allocation is at most 1.5 times the data. |
| quinn-udp 0.5.16 | Send errors | All but `WouldBlock` are swallowed, and EIO turns segmentation off. The driver reads the segment limit for each batch, as it must. |
| rustls 0.23.49 | Custom verifiers | Client certificates are mandatory. The handshake signature is verified with the certificate's key, which must be Ed25519. Resumption, which would skip the verifier, is off on both sides. |
| ed25519-zebra 5.0.1 | Single against batch | Both are cofactored, hash the original encodings and require a reduced scalar. Every signature that coreguard defines or that JAM's guarantees carry goes through `SignedMessage`; Python binds the same library. A new test covers 72 edge cases. Batch weights come from the thread's cryptographic generator, as they must, and do not change a result. TLS uses ring's rules, which affect only a connection. |
| ark-vrf 0.2.2 | The rewritten ring verifier | The same two steps as the crate's, with checked decoding. The ownership proof is decoded unchecked, but its output must equal the ticket's. |
| Blake2b, BLAKE3 | | Own Blake2b kernels are tested against `blake2b_simd`, on block boundaries too. BLAKE3 derives keys with a distinct context for each use. |
| Reed-Solomon | Layout of chunks, points and cosets | Consistent with the module's description. The evidence is the vectors; the library's transforms were not read. |

## File system calls

| Point | Result |
|---|---|
| A new file's directory entry | Synced before the first append is acknowledged |
| Replacement | Write, `fdatasync`, rename, sync the directory. `fdatasync` covers the length. |
| `fallocate` | Not used: zeros are written |
| A failed `fdatasync` | Linux marks the pages clean, so a retry would prove nothing. Appends truncate and write again; recovery rewrites the last batch; logs are rewritten before their first use. |
| A crash before a directory sync | Recovery syncs the data directory, `sections` and `index` again. It does not sync the data directory's parent, which matters only after a kill during the first start. |
| Assumed | Rewriting the block that ends acknowledged data does not damage that data in a power loss. A directory sync that fails does not later succeed falsely. |

## Decisions

### A shared wrong clock

More than R validators in a partition still confirm a wrong clock to each other. By promise:

- **P1** assumes clocks within 500 ms. Beyond that, a restart on an empty disk can repeat a
  signature, but of the same report unless refine is also faulty. Pruning the log only refuses more.
- **P2 was broken.** 343 validators that delete leave 340 of a certificate's 683 shards, and healing
  the partition does not bring them back.
- **P3 and P5** rest on proofs and signatures, not on time. **P4** reports a failure.

| Option | Verdict |
|---|---|
| Require two thirds for every confirmation | Doubles the poll at each start, and a network with 342 down could not sync |
| Count the one peer polled per slot | Takes at least 681 slots after a start |
| A second confirmation, for expiry only | Chosen. It runs once per start or forward jump, and only when the network is older than its retention. Between confirmations, the monotonic clock bounds the time. |

Two thirds, not the quorum, so that data still expires with 341 down.

### Memory that validators control

Data behind a missing kind byte reached no handler, and so no timeout. Neither did a finished reply
that its peer did not read. Such streams are now reset after 30 s, and the outsiders' byte accounts
cover validators too.

Smaller windows were rejected: a bundle needs 14 MB of credit from its first byte. So was closing the
largest buffer, the outsiders' former rule: 341 peers with 1.5 MB each would then evict every honest
upload. The rank is now bytes times age.

Not bounded in bytes: requests that a handler has read, in part or whole, while it waits for the rest.
Each wait ends after 15 s, so they are limited by the downlink: about 0.9 GB per wait at 500 Mbit/s
(computed). Likewise, a dropped reply is charged for its unsent part but keeps its whole buffer, for 30 s.

### Audits

A missing guarantee is a fault only if nothing that was retained at the package's anchor has expired
since, which holds until the network is as old as its retention. Afterwards, failing would accuse honest
guarantors and passing silently would hide colluders, so the audit counts the dependency as unverified.
A complete answer needs the exporters' guarantees inside the bundle, which JAM's format has no room for.

### A retired authority key

From `network.json` alone, a history that omits the handover is as valid as the real one, so no format
can fix this offline. The verifier needs one later fact: a records file, or the validators' answers.
`--online` trusts that one of the validators it asks is honest; with both options, the file comes first.

## Wrong guess

That the mismatches would be in encodings and Merkle trees. Those have vectors. The serious ones were in
what a library's getter returns and in when it may change state.
