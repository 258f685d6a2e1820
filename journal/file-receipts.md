# The receipt of a file of several packages

## Problem

A package publishes at most 12,607,488 bytes. A user with a snapshot of 1 GB had to split it, keep 80 receipts and invent a manifest. One receipt must promise what a package's receipt does: that this builder published exactly these bytes, that a quorum holds them, and that anyone can check both offline.

## Options

Only the last was built. The sizes are computed from 141 KB for a package's receipt at 1,023 validators.

| Option | Receipt of 1 GB | Why not |
|---|---|---|
| A manifest package, and only its receipt | 141 KB | It proves that the manifest is available, and says nothing about the parts. |
| The parts' receipts, concatenated | 11 MB | Anyone can reorder or drop parts, and the result verifies as a file that nobody published. |
| The index and the file's length in each package's payload | 11 MB | A payload rules out the transposed layout, which halves the shards. Parts of two files of one length could still be mixed. |
| A manifest package and all receipts | 11 MB | It needs a further trip, a tree above 170,000 parts, and a way to tell a manifest from a user's file with the same bytes. |
| **A table that the builder signs, and all receipts** | 11 MB | Chosen |

The signature counts because each report has the hash of its builder's authorizer, so no other key can sign a table of these packages. The table has fixed rows with the length of each receipt, so a range read verifies one signature over 74 bytes per part, and then only the receipts that it needs.

## What it costs

- The network does not know the order of the parts, so a lost receipt loses the file's structure. A user who needs that on the network can publish the receipt as a file.
- A finality proof covers one part. There is none for the whole file.
- The table is in memory: under 100 bytes per part when reading, or 8 MB for 1 TB.
