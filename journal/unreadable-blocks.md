# Unreadable blocks

A direct append reads the last block back from the disk. One unreadable sector there failed every later append,
while the health probe, a file of its own, succeeded. The same kind of error in a section, a log or `identity` failed
the start: only reads of shards and index pages treated it as damage.

| Option for the last block | Why not |
|---|---|
| Rewrite it from memory | That hides damage (seed 4150, `early-scatter.md`). |
| Overwrite it with zeros | A transient error would destroy an intact record. |
| Start a new section | The old one must be truncated first, which also reads that block. |
| Continue in the next block | Chosen. Scans already skip damage, so the format is unchanged. |

Scans and small files now read zeros in place of an unreadable block, and checksums do the rest. That would record a
device that is briefly gone as total loss, so a block counts as unreadable only while `identity` can be read directly.

The probe is now a commit of 1 MiB to the active section, which is then truncated, so it fails whenever commits do.
`store::unreadable` makes each block of each file unreadable in turn, with and without a restart.

The first version skipped to the next block after a failed append too. That block can keep the head of the failed
record. Once it was readable again, a scan jumped to that record's end, past acknowledged records, and a restart lost
them. A review found it, and the skip now covers the whole failed append.
