# Durability leads that did not reproduce

Each was tried on separate processes of the unchanged binary, with six validators. Those that did reproduce are in `checks/system/` (`test_clocksource_jump_closes_slots`, `test_full_disk_restart_stops_expiry`, `test_old_backup_doubles_disk_use`, `test_old_disk_hidden_by_newer_index`, `test_sections_subdirectory_blocks_start`, `test_sweep_ends_without_restoring`, `test_upgrade_leaves_no_synced_quorum`).

| Lead | Tried | Result |
|---|---|---|
| A restored validator is whole too early | 133 random restarts under load, with and without expiry: live backups in random file order, restored in place or over the directory; deleted, truncated and swapped files; empty directories; runs of 5c6e8ca; starts with wrong clocks. Once whole, the validator was asked for the shard of each certified package. | It served all of them. No store was large enough for an index run. |
| Data that a shared clock jump overtakes is unreadable | Four clocks two hours ahead, then reads by receipt, package and root through the CLI, RPC, the gateway and Python, before and after a full restart | All succeeded. `receipt` fails with "0 validators sent a valid assurance", which the operator guide does not list. |
| Upgrades lose packages | Rolling upgrade, rollback and second upgrade from 5c6e8ca, 6912f48 and e1ce96c, with old and new clients submitting | All 958 submissions got receipts, and successful listings were complete. The new `list` fails while exactly half of the validators run 6912f48 or e1ce96c. |
| Validators that delete late confuse readers | Two were paused beyond retention | Reads said expired, the gateway 404, and RPC `unknown`. |
| Six full disks never empty | Filled by packages, with three restarts | They emptied, late by the time before the last restart. |
| A clocksource jump leaves a validator unusable | Jumps of 20 s to two hours on one or two validators, then a restart | Each was ready within 6 s, and kept its sections. |

## Not tried

- Random restores of stores with index runs. Repair restored about 20 small shards per second, which was too slow for it.
- A run that covers a truncated entry, as `tar` leaves one, never matches its section again. Every start rebuilds it, also after it has been merged into a large run.
- The hold of a section with unknown content counts from the deletable time, so downtime shortens it (crates/store/src/store/mod.rs:168-170).
- After the schedule has ended with one validator down, a backup without a checkpoint is never swept, and so never repaired.
- File systems whose directory inode numbers change, such as some overlay and FUSE mounts, would make a validator exit as displaced.
