# Certificates in place of bitfields

**Problem.** JAM's assurance is one signed bitfield per validator per slot, anchored to a block and
sent to the block author. Without a block there is no anchor and no author, and a bit only names a
report through chain state.

**Options.**
1. Keep bitfields and send them to every guarantor: 1,023 x 1,022 messages per slot, and a receipt
   waits for the next bitfield round, half a slot on average.
2. One signature per (report, shard), returned as the reply to the push. No extra message. Chosen.
3. BLS aggregation: a 45 KB certificate becomes 200 bytes, but signing is about 20 times slower for
   each of 340 assurances per slot, and one bad share needs a search with pairings. Not built.
4. One signature per group commit, with a Merkle path in each assurance. Built and rejected; see
   `batch-signatures.md`.

**Who verifies.** First guess: every guarantor verifies every assurance on arrival. That is 3 x 1,023
verifications per package, for certificates of which one is ever read. Now a guarantor verifies only
when a builder waits on it, once, as one batch of exactly a quorum. A co-guarantor that forwards one
invalid assurance loses all its unverified entries, and their shards are pushed again.

**Unverified assurances ended duties.** A faulty lead forwarded an invalid assurance of every validator. Its co-guarantors had no
builder waiting, so they verified nothing, pushed nothing, and finished. A false quorum also excused a late guarantor from its refine.

| Option | Signature checks per package at 1,023 | |
|---|---|---|
| Every guarantor verifies a quorum | 2,049 | Three times as many as before |
| A quorum that survives the loss of either co-guarantor's assurances | 687 | Still trusts relays, of which a third may be faulty |
| A secret random sample, and everything if it has a fault | 751 | Chosen |

`Collector::audit` draws as many as a set without a valid quorum passes with probability 1e-6: 34 of a full set, and all of a bare
quorum. It waits up to `backup_delay` for the set to fill. No job ends, and no refine is skipped, before the audit has passed.
The counts are computed, not measured. A certificate is still verified in full.

**Epochs.** "Signed by the holder in the guarantee's epoch or the next" cannot give a fresh receipt
after a third of the indices have changed hands. The certificate therefore names its own epoch, at or
after the guarantee's.
