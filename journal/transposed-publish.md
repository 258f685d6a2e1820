# Publishing a file once instead of twice

## Problem
`publish` exports its extrinsics, and JAM codes both the bundle and the exports. A published byte thus took six bytes of disk and of the scatter, and two of a quota.

## The layout
The code works on columns of 16-bit words. If original row i of the bundle ends with shard i of every export, every coded row does too. So the builder transposes the file, and the new program `publish-transposed` transposes it back. The exports, the segments root and the gateway's commitments stay the same.

Row 0 starts with the package, so every row needs a prefix of that length: 664 bytes with eight extrinsics, or 1.8% of a maximum shard at 1,023 validators. Sixteen extrinsics would add 288 bytes. Filling the prefixes with file data gains nothing, because those bytes are then stored twice. Imports would end the last row, with proofs whose length a builder does not know, so a package with imports keeps the plain layout.

## One rule for the wire and the disk
`Code::measure_overlap` compares the end of the bundle shard with the exports' shards. A push omits that overlap with no flag, since the receiver knows the full length, and verifies the restored shard as any other. The store keeps the overlap in the segment blocks, so that a read of 12 bytes stays small.

| 105 processes on one host, three maximum files, one run each | Stored bytes per published byte | Bytes that validators sent |
|---|---|---|
| `publish` | 5.94 | 7.75 |
| `publish-transposed` | 3.03 | 4.92 |

At 1,023 validators a shard has 38,104 bytes in place of 74,816. That is 3.09 per published byte, 3.20 with the entry and its index rows, and 3.25 with padding, events and expired roots (computed). Latency was not measured. The builder hashes the file in both layouts, because `build` does not know the network.

## Decisions
- **The submission selects the layout**, since only it knows R and the schedule. A journal has only package hashes, so a resumption tries both layouts.
- **An upgraded network opts in.** A guarantor of 0.3.0 lacks the program, its readers refuse the file, and the first such shard ends a validator's rollback. So a desired state without `programs` never adds it.
- **The format version rises with the first overlap**, not with the upgrade. 0.3.0 would otherwise take such entries for damage.
- **The quota counts the bundle alone**, if the package proves that its shards will overlap, whatever its data. Clearing a non-zero padding, as `publish` does, would let a builder be stored twice and charged once. The program counts such bytes as part of the file instead.
- **A core's budget still counts both.** Assurers charge it from the report, which cannot show the overlap.

## Wrong guesses
- **"The store can use any overlap."** A review showed that a plain file of zeros has one, and would have ended rollbacks in the middle of an upgrade. The store uses only those of the new program.
- **"A client can fall back to the plain layout after a refusal."** `UnknownCode` and `Oversize` are not final, so a second package could publish twice. The client checks the core's budget beforehand. A group with two guarantors of 0.3.0 refuses the package.

## Not done
- Shards of up to 12 KiB travel whole in calls and through relays, and so does repair.
- Guarantors still code the segments, which they could slice from the bundle shards.
