# Review of the ledger's node side

## Problem

The ledger replaced the seals, the retention poll and the schedule comparison at once. A second reader searched d37beccd for data loss and wrong final answers in five areas: deletion, the rule Assure, completeness and release, upgrades, and the schedule.

Every finding was **found by reading**. None was reproduced, and the fixes were read but not run by the reviewer. The status is that of the branch `switch` at abc10489. The fixes of findings 1 and 2 landed afterwards, in b39dfeac.

## Findings, worst first

### 1. Successors on empty disks start a second ledger

Found by reading. **Not fixed on `switch`.** The fix is 7aac7fd9, which had not landed.

`confirm_head` (`node/src/ledger/sync.rs`) polls only the present roster.

1. A quorum of keys is replaced. The successors first start after their term has begun, while the predecessors are unreachable.
2. They all claim position zero, and finalize a first block. Its later epoch outranks the real head.
3. The predecessors return and import that snapshot. By finding 2 they name no inherited entries, so the retained slots close without events.
4. Packages with receipts are `Expired`, and `status` lets their only holders stop.

No validator has to lie. With the fix, a validator without a block first asks its predecessor for its head.

### 2. A snapshot of another branch does not renew the holdings

Found by reading. **Not fixed on `switch`.** The fix is 66bdd0b6 and one line of 7aac7fd9, which had not landed.

`Holdings::prune` forgets the entries that the head has decided, and the store is scanned only once. After a move to a branch on which such an entry is unregistered, its assurers seal its slot, and a package with a receipt expires. The fix scans again after each snapshot.

### 3. A retired authority key replaces the schedule during an upgrade

Found by reading. **Fixed** in c554afa5.

Before the first block, an unverified header made `replace_records` fetch the schedule again from epoch zero, where a retired key is valid. Three liars that answered first could overwrite the log, and could try every 4 s. Release 0.3.0 required two thirds. A replacement now needs a verified head that known validators have signed.

### 4. The cursor of events survives a change of branch

Found by reading. **Fixed** in 0d11192d.

The cursor had only a count for each core. After the operator guide's repair of a fork, the kept branch's events below that count were not compared until the sweep, which takes nine days. The validator called itself complete, and could release its predecessor. The cursor now also saves an event.

### 5. A late certification is neither a candidate nor absent

Found by reading. **Fixed** in 0d11192d.

A pending report of a closed slot left the candidates once it was certified, before the walk had read that event. In between, `needs_handover` excused its missing shard. The periodic removal now follows the walk. `admit_candidates` can still remove a candidate that is no longer pending if its poll has refuted it.

### 6. A full table of candidates counts as a denial

Found by reading. **Fixed** in 0d11192d and abc10489.

The table has 65,536 rows, and the state keeps up to 2^20 pending entries. A further report was discarded, so it neither limited completeness nor kept a predecessor. The first fix covered only completeness. `overflow_start` is cleared only by a restart.

### 7. A second upgrade that keeps `ledger/` can claim an expired report

Found by reading. **Fixed** in 0d11192d for the slots that the validator itself has closed.

Only reports before the first block became unclaimed. After a rollback, 0.3.0 can call later ones expired. Admitting such a report also needs liars.

### 8. A head that is not confirmed has lasting effects

Found by reading. **Fixed:** see [the traced seeds](../gate-seeds.md#findings-of-the-review).

`custody/certified.rs` extends the coverage, stores guarantees and clears unclaimed reports by any head. `request_assurance` grants a certified entry before the start poll ends. A quorum of retired keys can sign such a head for a validator that has been away. Also, `get_deleting_head` bounds `retained_start` by the clock, but not `history_start`.

### 9. `confirm_halt` compares with the wrong height

Found by reading. **Fixed:** see [the traced seeds](../gate-seeds.md#findings-of-the-review).

`ledger/authority.rs` accepts a voter whose height is at most that of the last authority block. Sixteen such blocks thus hide sixteen final ones. The bound should be the halted height plus one. It needs the key that was the authority at the halted head.

### 10. A key that returns at another index states its old shards as held

Found by reading. **Fixed:** see [the traced seeds](../gate-seeds.md#findings-of-the-review).

`is_held` (`custody/entries.rs`) accepts any shard index. For entries of its earlier term that are still undecided, that index counts as one fault.

### 11. A rollback to 0.3.0 claims unclaimed shards

Found by reading. **Fixed:** see [the traced seeds](../gate-seeds.md#findings-of-the-review).

That release does not read `unclaimed-reports`. The documented limit covers only a validator that has voted, but such shards can be stored before the first block. It needs liars, because an expired report has at most 340 correct holders.

## Wrong guesses

- **"A predecessor assures reports after its term, which its successor denies."** It stores shards for one more epoch, but a certificate's epoch is never before the guarantee's. So its signature counts only for anchors of its own term.
- **"The first block can delete early."** Each quorum has a correct holder of a receipt's package, and it refuses a retention time after both its saved time and its oldest stored slot.
- **"A validator of 0.3.0 breaks Assure."** It makes no statement, and after its upgrade it states what its disk holds.

## Not reviewed

The lock rules, the signatures, the proofs of events, the authority's `recover` command, the followers and the store's formats were not read, or only in part.
