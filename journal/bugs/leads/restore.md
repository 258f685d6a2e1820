# Restores, replacements and upgrades: what held, and leads

An independent tester of the operator's tools ran these on six unchanged validators of dcc94f6. The five finds are in `checks/system/` (`test_dry_run_ignores_network_offset`, `test_offset_blocks_restored_validators`, `test_offset_stops_restarted_authority`, `test_repaired_split_stops_listing`, `test_status_ignores_network_offset`).

## What held

| Tried | Result |
|---|---|
| One loaded rolling upgrade from each of 5c6e8ca, 6912f48 (with expiry) and e1ce96c (with a rotation that does not divide the epoch). Then random live backups, empty disks, moves, replacements, key rotations, authority moves and full restarts. | About 3,700 receipts. After each step, `list` had every retained one, and samples passed `verify`, `fetch`, `audit`, `receipt`, RPC and Python. In two runs, `follow --cursor` returned each package once. The run from 5c6e8ca ended before that check, because its driver kept stale bootstrap peers. The probe of single shards did not work in these runs. |
| Eleven CLI journals of 5c6e8ca and 6912f48, interrupted by a loss of quorum, with imports, programs and fallback cores | Each resumed with its package hash. The old cursors resumed without a gap or a repetition. |
| Old importers whose parent expired after the upgrade, and old PVM receipts | Every audit passed. |
| Nine restores or empty disks in a row, two validators each, with slow repair | A validator that `status` called complete served the newest earlier shards. |
| Five moves and the removal of `public_address`, then restores, replacements and empty disks, mostly without bootstrap peers | The early packages and the gateway's inputs stayed readable. |
| An upgrade from each release with one full disk | That validator started and served its shards. |

## Seen, without a script

- A refill is slower once a replaced validator has stopped. 249 packages took 8 s instead of 2 s. On a saturated host, three refills of 340 to 680 packages had not ended after 70 s. `copy_shard` may wait for signers that have left.
- The upgraded full disks were still failing after their first packages had expired. The load exceeded their size, and deletion was not examined.
- With a time offset and all six validators replaced, `status` says "no validator answered" despite current bootstrap peers.

## Not tried

- A new successor in a network with a time offset, after three of six predecessors have stopped. It has the cause of `offset_blocks_restored_validators`.
- After a repaired split, the dropped side may store a certified report with signatures that no longer verify. Reads by hash may then fail with a third of the validators down.
- The automatic repair of a split under load, and a running predecessor that holds the dropped record.
- A moved or rotated authority has no records file until it signs, so `node --records` may have no input.
- Repeated `rsync` into one backup directory, Python's old journals, tickets, and more than six validators.
