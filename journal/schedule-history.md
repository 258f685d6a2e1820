# A schedule that never ends

**Problem.** A validator saved all records as one value of at most 64 MiB, so after about 700 edits of
a full-size roster it stored no further offer. Every process also held each roster whole, and every new
client downloaded and hashed all of them.

**Options for the disk and for memory.**
1. A log of whole records. It removes the cap, but 5,000 edits are 476 MB, which a log reads and rewrites at each start.
2. Dropping records that are older than retention. Clients of 0.1.0 need every record in sequence.
3. Deltas. On disk a record lists the entries that changed, and in memory each index has its own list
   of versions. Chosen. Those lists also answer who has held an index, which reads need.

**Options for clients.**
1. All deltas. They are only 960 KB, but a signature covers the whole roster, so verifying them takes 3 s.
2. The retention window. That is 112 records by default, but tens of thousands with short epochs.
3. The epochs that a call uses, plus the changes of authority before them. Chosen. A receipt already
   relies on exactly that excerpt.

Only the chosen options were built. The figures are for 1,023 validators with one key replaced per
record, in one process without a network, in the `dev` profile on a loaded host. Each is the range of
three runs, with old and new alternating.

| | 0.1.0, 10 edits | 0.1.0, 5,000 edits | Now, 10 edits | Now, 5,000 edits |
|---|---|---|---|---|
| Stored records | 953 KB | 476 MB, refused | 1.9 KB | 960 KB |
| Growth of resident memory | 1.1-1.2 MB | 531 MB | 0.3 MB | 1.6 MB |
| A new client's download, per validator asked | 953 KB | 476 MB | 1.4 KB | 87 KB |
| Its verification | 10-13 ms | 4.6-5.5 s | 3.3-4.1 ms | 2.9-4.2 ms |

**What it costs.** Memory still grows by about 330 bytes per edit. A validator verifies its whole log at
each start, which is the same 3 s. Reading a package fetches the records since its anchor.

A gap is open to a retired authority key, which could sign a different record for its own former
epochs. With one dishonest validator it could already mislead a new client. A receipt needs no
validator, so `verify_with_schedule` refuses to fill a gap before a known handover.

**The authority's quorum.** It exists so that an authority without its file sees every published record.
Lowering it to a majority would have recovered from two of six lost keys, but not from three, although
the data survives that. The authority now also asks the keys and addresses of the desired state. A new
key may know no records, so it counts only if the scheduled keys that answer overlap every quorum.

**Holding back replacements.** A package has 683 holders. If 683 indices have keys with all their shards,
343 of those hold it, one more than R. So that is the floor while a successor is incomplete. A successor
that is signed for but not yet in effect counts as incomplete, so at six validators each replacement takes a
whole horizon. A validator that does not answer is replaced regardless, or lost keys would be fatal again.

**Wrong guess.** The first test of mistyped addresses passed on 0.1.0. Its authority had no records file,
so it connected at the right addresses from `network.json` and kept those connections.
