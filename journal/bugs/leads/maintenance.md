# Leads from the operator's tools

An independent tester of the operator's tools ran these on unchanged processes of 7ffcbd2, and read a823120, 18756d6, c3349d9 and 0bb4cb6. The four finds are in `checks/system/` (`test_authority_keeps_ended_offset`, `test_dry_run_reads_pipe_twice`, `test_slow_authority_stays_ready`, `test_upgrade_with_jump_deletes_data`).

## What held

| Tried | Result |
|---|---|
| Nine runs of 7 to 9 minutes under load, one with 9 validators and the others with 6. They had random restores of backups that `rsync` had updated without `--delete`, empty and old disks, moves, replacements, returning keys, full restarts and authority moves. Five also had key rotations, four a time offset and two an upgrade from 5c6e8ca. | 14,754 receipts. After each step, `list` had every retained one, and the validators that were probed served their shards. In five runs, the dry run, `fetch`, `verify`, `receipt`, `audit` and a Python read also passed. |
| A key that returns to its index (2 runs), a successor that never runs (2), one with a wrong address, and one at its predecessor's address | Each handover ended, and `list` was complete with another validator down. In the last four runs, `follow` returned each package once. |
| A jump beyond retention while 3, 4 or 5 validators were upgraded, from 5c6e8ca (3 runs) and 6912f48 (2) | The upgraded ones kept the package, and the others had it again after their upgrade. |
| A running follower and a gateway's read after an outage has ended the offset (2 runs) | No package was skipped or repeated, and the read succeeded. |
| `status` with a clock that is wrong by 3 s to 5 years, and with 3 or 5 validators down | It answered whenever a validator of `network.json` did. |
| Invalid Ed25519 and Bandersnatch keys in signed records, with tickets | No validator exited, and receipts continued. |
| Four of 12 validators paused | `/ready` of four others was 503 within 5 s. |
| The system calls and address families of a validator and an authority, without PVM programs | The units in `deploy/` permit all of them. The alert rules were not evaluated. |

## Seen, without a script

- After an outage has ended the offset, a running gateway's first put is refused as anchored in the future until its timeout, in 2 of 2 runs. Its 503 blames a correct clock. Later puts succeed.
- `replaced_may_stop` lists a replaced key for a while after the desired state has given it its index back.
- `network authority --desired-state -` opens a file of that name, although `docs/cli.md` says that `-` is standard input.
- Single refills took up to about a minute once predecessors had stopped. The host was saturated, and the cause was not examined.
- A random run from 6912f48 ended after the first upgrade, because its driver waited for that validator to be complete. The changelog says not to wait for that.

## Not tried

- `rsync` compares sizes and whole seconds, so a repeated backup may keep a hole in a section that is no longer the last.
- `coreguard_disk_available_bytes` if `sections` is a separate mount.
- Partitions, liars and full disks during these procedures, a rollback to 5c6e8ca, and more than 12 validators.
