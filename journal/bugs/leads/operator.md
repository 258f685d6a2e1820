# Operator leads that did not reproduce

Each was tried on the unchanged binary of 5c6e8ca, as separate processes. Those that did reproduce are in `checks/system/` (`test_authority_ignores_refilling_validator`, `test_dangling_link_loses_cursor`, `test_development_keys_accepted`, `test_foreign_sections_erased`, `test_key_moves_to_another_index`, `test_lost_schedule_needs_operator`, `test_online_verify_trusts_one_validator`, `test_remaining_seconds_ignore_network_time`, `test_restore_over_newer_index`, `test_restored_validator_follows_retired_key`, `test_split_schedule_never_repaired`, `test_stale_may_stop`, `test_status_omits_holders_in_outage`, `test_status_samples_uncertified_package`, `test_symbolic_link_bypasses_lock`).

| Lead | Tried | Result |
|---|---|---|
| A rollback forgets exclusions | A package expired on 12 validators, with only its three guarantors holding it. Then the nine others, once with one guarantor, were rolled back to 6912f48 one at a time. `receipt` was repeated for 40 s, and in one of the two runs the bytes were resubmitted. | It kept 3 of the 9 assurances that it needed. |
| Repeated batch nonces | Datagrams were captured for 80 s, over 101 kills and pauses under load. Only the first datagram of each offloaded group was seen. | 7,960 nonces of 473 session IDs, none with two ciphertexts. Keys come from each handshake. |
| Power loss | Six validators and the authority's records shared one ext4 image (`data=writeback,noauto_da_alloc,commit=600`). Under load, all were killed, and restarted on a copy of the image that was made before unmounting. Each time, three validators alone had to serve the last six receipts. | After 57 losses, all 1,586 packages were listed and rebuilt. Writes that had reached the device were neither torn nor reordered. |
| Successors that start together exclude their predecessors' packages | Four or five of six validators were replaced with `--ignore-incomplete-successors`, and the successors started only after the last replacement (3 runs). | The package was fetched after all released predecessors had stopped. |
| Predecessors that return after the recovery from lost keys are released without a handover | Four of six were replaced while down, which left one holder. They then returned with their disks. | The handover completed before their release. |
| A replacement that is signed after the schedule ended skips its handover | Two replacements, a revocation and a removed program were pending when the authority returned. | Both predecessors were released, with six holders. |
| `denied_builders` or a revocation makes a certified package `Rejected` | Resubmission after each, and `audit` after the revocation | The receipt was returned, and the audit passed. New packages of the denied builder were refused. |
| Many key rotations exceed a limit of receipts | 140 rotations, with a receipt after every tenth | `verify`, `verify --online` and Python accepted each. |
| A successor at its predecessor's address is not reached | One replacement under load | Receipts continued. |
| Removing `public_address` after a move restores the first listening address | A move to another port of one host, without `listen_address` | The validator stayed ready, and `status` reached it. Another host was not tried. |

## Not tried

- Restoring a memory snapshot, which would repeat nonces. It needs CRIU or a virtual machine.
- More than 16,384 damaged entries, of which `DamageSet` forgets the oldest (crates/store/src/store/damage.rs:33).
- A predecessor that restarts without its volume, or with read errors. It would name fewer shards to its successor, and be released early (crates/node/src/custody/retirement.rs:189).
- Receipts beyond the 16 MiB that `verify` reads. Each embeds every key rotation with its roster, which is large at 1,023 validators.
