# Lying leaders evicted a pending package that had a receipt

The fixer of [the first flood](invented-entries-starve-real-ones.md) left it open, from a lead of an independent tester of the core. The simulation then showed it: one lying leader of six registered 7,000 entries for the slot after the package's, and the closure of that slot evicted the package. It was never certified, and a validator on an empty disk did not repair it.

**Causes.**

- A core keeps only its newest 2^20 / cores pending entries of closed slots, which is 3,075 at 1,023 validators. Invented entries can be dropped only once their slot is settled, and that is also when it closes. The earlier estimate of 2,200 was too low even for the default times: liars need not wait for the interval, so they make 60 blocks in 120 s and not 40.
- A validator took a candidate for repair as decided once the state no longer had it.
- `list` searched for the guarantee of each pending entry, and validators answer `NotSynced` for their candidates. One undecided invented entry thus failed every listing of its slot.

**Fix.** No rule of validity changes.

- A voter does not seal a slot whose closure would evict an entry (`closure.rs`). A closure needs correct voters, so this binds lying leaders too. Correct leaders drop the invented entries meanwhile, which then leave no event either.
- That wait ends after 32 blocks for each full list of the core's pending entries, counted from its start. With a third of the leaders lying, 9 are needed on average. A core above half of its share is listed first, since a flood on the other cores would otherwise leave it 12 entries per block against the liars' 64.
- A candidate with an `Undecided` event stays until a later event decides it, two thirds deny it, or it is stored. A refill asks the events, and not the state, whether such an event has a successor.
- `list` asks a few validators for a pending guarantee, and then takes the listings of two thirds. A lister that names it and does not supply it does not count.

**Options that failed.**

| Option | Why not |
|---|---|
| Correct leaders omit the seals | A lying leader includes them. |
| No end to the wait | Two faulty guarantors can cause reports that are never decided, as with invalid shards. 3,076 of them would keep the core's slots open for the whole retention period. |
| Only a holder of the evicted entry withholds its seal | It needs the same timeout, disk reads for each closed slot, and makes statements differ. |
| An entry counts as undecidable once it has the highest retry count | Liars can list their own entries again before those are settled. |
| Voters refuse blocks that register entries which they lack | Correct leaders must list reports that few hold. |
| Listing an evicted entry again | That block is invalid for 0.4.0. |

**Cost.** Under such a flood, the core's slots close up to about three settlement delays later, and the dropped entries stay in the state until then. If real undecidable reports fill a core's share, its closure pauses once for about 1,600 blocks.

**What remains.** Faulty guarantors that fill a core's share with undecidable reports can still evict an older pending package. It stays repaired and readable, but gets no position. To a validator it looks like those reports ([the argument](receipt-stays-out-of-final-order.md)), so a bounded state cannot keep all of them. With over 65,536 candidates, an evicted one is polled once for each sweep. Until a third of the validators are upgraded, the old ones still supply the seals.

**Tests.** Each was seen to fail without its fix: `faulty_leaders_evict_no_pending_entry_with_short_blocks` at 1,023 validators and the real bound, `core_that_nears_its_capacity_gets_its_whole_limit_of_pending_entries`, and the three tests of the simulation's `ledger_floods.rs` at a bound of 16.
