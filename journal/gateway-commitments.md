# Commitments with one verdict

## Problem

A commitment was the input's length, root and hash, which anyone can compute. Its get could be 404 and later 200, so a node could never skip it, and a batcher that posted one without its data halted the chain.

## What a commitment names

Only the chosen variant was built.

| Option | Verdict |
|---|---|
| The whole finality proof, as EigenDA does | About 1 KB of L1 data for each batch. A late node would need the BLS keys of old voters, which nobody keeps, and retired keys could forge it. |
| Core, anchor slot and report hash, returned with the receipt | A put stays at 14 ms. But a receipt's entry can stay pending until its retention ends, if its group exceeds the quota and liars abstain. The commitment is on the L1 by then, and stalls every node. |
| **Core and event index, returned after the certification** | Chosen. One proven read decides it, and there is no pending state. A put takes 2 s. |

That latency is the cost. `checks/alt_da.py`, with 16 puts at a time, now counts 5.6 per second, so a batcher needs more concurrent requests. The batcher's gateway also has to be upgraded after the validators. Returning version 0 while there is no ledger was rejected: a syncing validator looks the same, and the batcher would silently get the weaker kind.

The commitment has no hash of the input. With one, a `Range` get would have to fetch the whole input, or could return bytes of a commitment that a whole get calls invalid. The root in the event already verifies each segment. A checksum covers the fields instead, since a flipped bit of the index would name an event that takes years to appear.

## What the ledger alone cannot decide

I first believed that naming an event removes the halt. It removes it for a faulty batcher, but a malicious one has four more ways: a future event, an expired package, version 0, and another network's tag. A gateway cannot call any of them invalid, because a later or a correctly configured node would disagree.

- An unpredictable value in each event, such as its block's body hash, would prove that a commitment with a future index can never match. It needs a larger event and a head that is provably fresh, and does nothing about the other three.
- The time of the L1's inclusion decides all four, as a pure function of the commitment, that time and the ledger. Nitro sends it in each message, and EigenDA's `op-node` sends the block number. That is `--strict-from`.

It is off by default because it is a rule of the chain. Nodes with different values would fork, a chain with commitments of version 0 needs a time after them, and upstream `op-node` can skip nothing.

## What the clients' sources add

Read in `Layr-Labs/optimism` at a0246a6e8 and `OffchainLabs/nitro` at b72783f5a8. Neither was run against the gateway, so the tests build their requests from those sources.

- The variant's client needs a JSON body with 418, and panics unless its `StatusCode` is from 1 to 4. An older version took plain text.
- A 404 never skips a generic commitment, so it stays the status of an expiry.
- After "message too large", Nitro asks for the limit and rebuilds at once. A fixed limit above the rollup's quota would loop for ever, so `getMaxMessageSize` follows the quota.
- Nitro searches the whole error for its three texts, so a store and a recovery each add only their own, and no message quotes the request.
- `store` asks for 15 days by default. Refusing a shorter retention would break every devnet with short slots, so it is ignored.
