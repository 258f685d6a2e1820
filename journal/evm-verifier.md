# The EVM verifier

## Problem

A rollup's contract could not check availability: a receipt's 683 Ed25519 signatures would cost about 600 million gas. The ledger's proof has one BLS aggregate, but its formats had never met an EVM. The targets were 1.5 KB, and 300,000 gas with 5% of 1,023 voters absent or 600,000 with 340.

## How the contract learns the next voters

The design said "it follows `next_voters_hash`". That needs the last header that the old voters sign, and validators serve only their present head. Only the chosen variant was built.

| Option | Verdict |
|---|---|
| Validators keep each handover header | More state and a new read. A successor's key is listed only after its first block, so each replacement takes two handovers, and a quorum of old BLS keys must sign both. |
| The authority's signature | 910,000 gas, and the records have no BLS keys. Each announcement would cost as much again. |
| The feeder collects a signature from each validator | No rogue keys and no overlap rule, but 1,023 connections and a new signing path on validators. |
| **The present head, signed by a quorum of the new voters that overlaps the old ones** | Chosen. It needs no history and no change of the node. |

**The overlap.** I first wanted 683 known signers, as a client requires. But a leader may send a certificate at exactly the quorum, and after k replacements such a head has 683 old signers with probability about 3^-k. Tendermint's third would let 341 faulty keys and one leaked retired key take the contract. One record replaces at most 170, so every quorum has 513 old signers, and 341 + 170 = 511. A majority, 512, sits between them.

**Rogue keys.** The new list is only authenticated by the header that it helps to verify. A feeder could choose one key that cancels 682 known ones. So each new signer's Schnorr proof is checked on chain. That proof used SHA-512, which the EVM lacks, and now uses SHA-256.

**No owner.** The design had an owner who initializes it again. That owner can forge any proof, and a rollup's governance can equally point at a new deployment.

**Retired keys.** The contract keeps only the present keys. Keeping old sets for old epochs would not help, since a forger states an old anchor slot, and a new proof can be fetched at any time. A header field with the end of the roster's term would let the L1's clock retire keys without a feeder, but the schedule reaches only a day ahead, so a day without a feeder would freeze the contract. A trusting period does the same with a chosen length.

## Faults found on paper

- A certificate may count Ed25519 votes. One fast voter that never announces a BLS key would be in every certificate, leaving 682 for the contract. Leaders now defer such precommits, as they do a suspect's. `voter_without_a_bls_key_is_left_out_of_the_precommits` failed without that.
- My first plan took the key tables as any addresses whose code has the right hash. A constructor can delegate to `SELFDESTRUCT` and still return code, which then vanishes after the transaction. The verifier now creates the tables itself.
- A second reader found that a key which is listed after the deployment counts like a replacement. A contract that was deployed in the middle of an upgrade, with 683 keys, could then never follow the other 340. The deployment now refuses that.
- A missing key is the identity, so its bit would count without a signature. A bitmap of listed keys rejects it.

With the check of key proofs removed, the test's forged head was accepted. Removing the bitmap's check, or lowering the majority to 511, also fails tests.

## Size and gas

Whole transactions on anvil with the Osaka rules, 1,023 voters, and a path of 22 hashes.

| Change | 0 absent | 52 | 340 |
|---|---|---|---|
| The key sum, 4 addresses and 4 bitmaps in storage | 254,937 | 317,489 | not run |
| Those in one contract's code | 244,876 | 297,476 | 533,372 |

The pairing (102,900), two maps to G2 (47,600), the base fee (21,000) and the calldata (about 24,000) leave 49,000 of the first column to our code. An absent key costs 820, of which the precompile, its call and the copy take 590.

With the whole header in the proof, 1,536 bytes would hold a path of 17 hashes, less than the 19 of 28 days at one package per slot. A header's hash now has two levels, which saves 140 bytes and gives 22. No format bounds the path of an append-only tree. A compressed signature would save 96 bytes, but its square root costs two exponentiations of about 36,000 gas each by the Osaka formula.

**Real certificates.** A leader sends one as soon as it has a quorum, so I expected a third of the voters to be absent even if all are up. Three proofs from 300 validators on one host had 0, 12 and 13 absent, and cost 220,000 to 235,000 gas: the leader takes all votes that have queued. Across regions, the far ones should miss the certificate, which was not measured. A leader that waited for them would save up to half of the gas, and delay every block.

On that network, with the dev profile, `evm deploy` took 2.4 s, `proof --evm` 0.38 s, `evm verify` 0.05 s and an idle `evm feed --once` 0.18 s.

## Libraries

`alloy-primitives` and `alloy-sol-types` enable features of `syn` 2, `ruint` and `const-hex`, so every crate of the workspace would compile again, with 13 more dependencies. The contract takes three kinds of argument, which 30 lines encode. `alloy-rlp` and `k256` are the only new crates. Solady's `hashToG2` has another ciphersuite built in, so only its `LibBit` is used.

## A wrong guess

The new hash failed `six_replicas_agree_and_recover`, and I suspected the deferral. It had only changed the first leader. The test's replicas never scanned their shards again after a snapshot, as a validator does, so two of them sealed nothing.
