# Reading the ledger, and its final order

## The problem

A follower connected to every validator and tallied their unsigned statements, so 1,024 connections per validator capped a whole network at about 1,000 followers. Nothing ordered packages either: after a sequencer's failover, a live and a late follower applied different blocks in 5 of 8 trials. A client has only `network.json`, keeps no state between runs, and must not believe retired keys.

## Which header to trust

Only the last option was built.

| Option | Why not |
|---|---|
| Follow `next_voters_hash` from the first block | The retired keys of any one roster can start another chain. |
| Require `voter_epoch` to be the present epoch | No head qualifies after an epoch ends in a halt, even with an unchanged roster. |
| More than a third of the signers are in the present roster | That shows one correct precommit, so the block is valid, but it may have lost its height to another. |
| **A quorum of the signers are in the present roster, or more than a third of that roster name the header as their head** | Chosen. The poll is needed only in a halt across a replacement, because a certificate may have exactly a quorum of signers. |

Keys need no trust. Each announcement has its validator's signature and a proof of its secret, so any set of them is safe, and the client keeps a set only if it verifies a head. A validator that announces two keys costs one more fetch.

After the schedule's end with a validator down, no head is trusted, as before. `trust_last_known_roster` gives `status` and the plain follower a separate cache for that case.

## One request

Every reply has the server's own head with proofs against it. A proof against the client's head would need each validator to keep the trees of earlier heads. The request names the earliest acceptable head and a wait, so the same request is the long poll and the rule that a head never goes back. The wait and that position are not part of the cache's key, so a core's live followers share one encoded reply per block.

A page must be full, or end at the head or at the slots' closure. Otherwise a liar could send one valid event per round trip.

An event cannot show that an entry is *still* undecided, short of every later event of its core. Pending is not a final answer, so the client asks three validators for a decision instead.

## Connections

A builder's connection key is unrelated to its builder key, so a validator cannot know it in advance. It reserves the connection once it admits a package from it. Anyone can replay a signed package during its window, so reservations are limited to half of the connections, and a new connection is still always admitted. The old rule closed connections without a stream first. With long polls, those would be exactly the builders between two packages, and new connections before their first request.

## A wrong first guess: ask several validators whenever a block is late

The first follower asked six random validators after each missed long poll, and doubled its requests every 500 ms. The first run of `followers.toml` had a host with a load average of 160 on 32 cores, on which each validator got 43 ms of CPU time per second. The ledger made 4 blocks in 150 s, no package got a receipt, and each validator sent 3,352 datagrams per slot. The host alone may explain the start of that, but 5,000 followers that each dial all 24 validators exceed every connection limit, so their handshakes never end. A follower now moves to one other validator per missed poll, its first wait outlasts a failed round, and the delays of hedges and retries double.

With that version, [5,000 followers keep up](switch-checks.md#5000-followers).

With a slow local clock, every head seems recent. The first follower then returned to a stale bootstrap peer after each missed poll, which the move to a random validator also ends. Random seed 910124 showed such a silent stall before that change, but its cause was not confirmed on that commit.

## The example rollup

The first child of a parent in the final order wins. An importer can precede its exporter there, so the follower audits each block as it arrives and keeps those of later heights in its checkpoint. Its old version kept them only in memory and held its cursor back, which a losing fork would have done for ever. The sequencer now waits for finality and builds on the winner.

## Limits

- A scan of anchor slots starts at the first event of those slots' time. For slots before the first block, that is the first event of the core, so a verdict on such a package reads the core's backlog up to its slot.
- The proof file has every voter's key, 213 KB at 1,023 validators, because `network.json` has none. The part for a contract is separate.

## Open

- `followers.toml` needs alternating runs with `followers = 0` on an idle host.
- No client has read the ledger of 1,023 validators. The lengths of a proof in `docs/ledger.md` are calculated. By them, the part for a contract exceeds 1,500 bytes once the event's path has 16 hashes, which a recent event of a core with a long history can have.
- No test covers the limit on the time of clients' reads, the cache of replies, or a follower of more than 48 cores.
- `checks/ledger.py` and `test_false_report_stops_rollup_follower.py` have not run with the new example. Its sequencer now waits for finality, which takes longer than a slot of 500 ms.
- Anyone who replays a signed package during its window gets a reserved connection, and 512 such peers displace the builders' reservations until their next packages.

## Changed tests

- `follower_skips_false_reports_of_the_next_height_and_of_a_far_one` read the follower's old cursor type to start the sequencer after both false reports. It now starts it 40 slots after their receipts. The follower takes the final order, in which they precede the first block anyway.

## Followers on 256 machines
In the fourth run of `target-cadence`, validators had each block 4.4 to 4.5 s after the due time at the p99, but followers of all 341 cores after 8.2 s, and 12.1 s with 200 down. The median follower added 0.25 s.

| Cause | Evidence | Change | Result |
|---|---|---|---|
| A long poll at a dead validator ended only by its timeout. | At the crash, followers lost 6.5 to 7.6 s. | Half an interval after a head is due, the follower asks the same validator for its head, and leaves if nothing is acknowledged within two round trips and 250 ms. | 7.04 s to 1.97 s, in virtual time |
| A follower that was behind continued only the core whose page had run out. | Four followers were 8 to 33 s behind until the end of the run. | Each read continues every core whose page was full, up to 64 queued events. | 3 reads in place of 201, for 30 blocks of 100 cores |

The probe uses the existing connection, and is not sent to a validator that was chosen less than one long poll ago. So a late block still causes no handshake, and an overload at most one move per long poll. A standby connection would be faster, but doubles each follower's share of the connection limits.
