# Leads from the operator's procedures

An independent tester of the operator's tools ran these on unchanged processes of 95cd0dd. The four finds are in `checks/system/` (`test_damaged_run_blocks_read_only_start`, `test_first_upgraded_validator_loses_schedule`, `test_status_denies_oldest_release`, `test_status_has_quorum_in_partition`).

## Tried without a find

- **Random procedures.** Ten runs of 7 to 10 minutes had 6 or 9 validators under load: live backups, empty and full disks, damaged sections, logs and state files, moves, replacements, key rotations, authority moves and restarts. Four had partitions, and three began with an upgrade from 5c6e8ca or 6912f48. After each step, `list` had every retained receipt, and sampled packages were fetched, verified and got new receipts.
- **Shards.** Whole validators served their sampled shards, except four single shards. Each followed overwritten bytes in that validator's sections, which the scrub had probably not reached.
- **Followers and tickets.** In six of those runs, `follow` returned each of 4,640 packages once, and no other. In the other four, an error of the checker prevented this and the check of tickets. Senders often had no own ticket, probably for lack of CPU time in epochs of 15 s, so the lottery is only weakly covered.
- **Moves.** Two bootstrap peers moved or swapped addresses, and later lost `public_address`. The CLI, the authority and the gateway kept working with the old lines.
- **Logs.** Validators and the authority worked with standard error on `/dev/full` or a full pipe.
- **Index runs.** With 6,600 packages, damaged runs, a damaged run with a damaged section, and two live `tar` backups were repaired.
- 007f86b, 94c9f58 and the exit on a contradicted record were read. The random runs included successors with full disks. No run had a contradicted record.

## Seen, without a script

- After `truncate(2)` or `touch -c -m` on the desired state, the authority removed no rollup for the 32 s that were observed. Its `/ready` said that the file "is still open for writing". Both cause `MODIFY` without `CLOSE_WRITE`.
- With less than one shard but over 1 MiB free, the disk's probe succeeds. With two such disks of six, `has_quorum` was true in 3 of 190 samples, although no package got a receipt.
- Without free inodes, a validator enters and leaves `failing_disk_validators`. Two such validators of six ended the schedule.
- After the schedule's end and a restart, two moved validators with each other's old address in `bootstrap_peers` each lacked one connection. They were ready once the authority returned.
- On a full disk, a validator served no shard of a run with zeroed pages until space was freed.

## Not tried

- An authority that starts after an outage still repeats the last record for a horizon if a successor's DNS name does not resolve yet, or if the file is open for writing.
- A piped desired state is read once, so an authority that starts without a quorum may never adopt it.
- A second call of `inherit_exclusions` saves the new `term_start` even if slots remain unverified. A restart would then skip their verification.
- The authority replaces a validator that is only restarting as if it were lost, even while an earlier successor is incomplete.
- A destroyed section of more than 16,384 entries. A small store's scrub cycle is too short to show what `DamageSet` forgets.
- The systemd units and alert rules were only read.
