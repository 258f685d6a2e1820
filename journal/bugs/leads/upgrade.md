# Upgrade leads

An independent tester of the operator's tools upgraded networks of separate, unchanged processes to 41190ab. No later commit was run. The four finds are in `checks/system/` (`test_mixed_group_refuses_long_upload`, `test_second_upgrade_stops_deletion`, `test_upgrade_from_older_release_never_ready`, `test_upgraded_successor_ready_too_early`, `test_upgraded_successors_deny_old_packages`), and need `PREVIOUS_RELEASES`.

## Upgrades under load

The old release's CLI and Python client submitted throughout, with its gateway and `follow --cursor` if it has them. Validators were upgraded in `restart_batches`, and then the authority and the clients. From 6912f48 and e1ce96c, the driver continued after 25 s at most without `/ready`, because of `upgrade_from_older_release_never_ready`.

Each retained package was then verified, listed by both CLIs, fetched from shards and compared, and requested from every validator. About a fifth were also audited and got a new receipt. Without expiry, each gateway put was read back. The follower had to return each package once across the change of binary. All of these checks passed, except that a follower which first started after 29 packages had expired did not return those.

Each cell has the receipts of one run. With expiry, the number that was read is in parentheses.

| Scenario | Validators | 5c6e8ca | 6912f48 | e1ce96c |
|---|---|---|---|---|
| Afterwards, a restore of the old release's live backup, and a replacement | 12 and 30 from 5c6e8ca, otherwise 6 | 243, 242 | 286 | 254 |
| Three or four replacements before, and an empty disk afterwards | 6 | 410 | 382 | 319 |
| A loss of quorum before; after each batch a kill, pause, restore, empty disk or full restart | 9 | 192 (62) | 223 | 225 (115) |
| A key rotation, then a full stop past the schedule's end, and a start with one validator down | 6 | 134 | 138 | 127 |
| A handover in progress, and another validator down | 12 | 131 | 424 | |
| 403,000 empty slots of history, and a Python cursor | 6 | 283 | 371 | |
| An empty disk, a rollback and a second upgrade | 6 | 352 (84) | | |
| Symbolic links in the data directory, gateway inputs with trailing zeros or the maximum size, and audits after a parent's expiry | 6 | 236 (98) | | |

The full stops also resumed three CLI journals and two Python journals from each of 5c6e8ca and 6912f48, and the new CLI read the records files of all three releases. Three further runs from 5c6e8ca ended in an error of the checker, and are not counted.

## Other runs

| Lead | Tried | Result |
|---|---|---|
| Old index runs are misread | 7,550 packages from 5c6e8ca and 8,379 from e1ce96c, with a restored live backup | All were listed, read and served by every validator. |
| Interfaces changed | 84 comparisons with 5c6e8ca: JSON fields of the CLI and RPC, options and metric names | One break, `fetch file --segments-root`, which the changelog has. |
| Tickets are lost | Four upgrades during or after the lottery, and two rollbacks | All 12 tickets of each were delivered and kept. |
| An old `devnet` directory fails | One from each release | Each resumed, and its package was read. |
| The documents' commands fail | The operator guide's shell blocks after "Install", the README's devnet commands, the gateway and rollup examples, and the Python example of 5c6e8ca | All worked. |
| Deleting `state/closed-slots` does not restore packages | Older sections on 2 or 3 of 6, and on 7 or 8 of 12 validators | It restored them, except with 8 of 12. |

## Seen, without a script

- In one run, 8 of 12 validators lost packages at once under 5c6e8ca. After the changelog's step, 11 packages were readable, but not listed or repaired, and no validator was incomplete. The changelog gives that step no upper limit.
- 41190ab and 5c6e8ca both report version 0.2.0, so `versions` of `status` cannot show which validators are upgraded.
- Step 2 of the rolling upgrade uses `assuring_count`. The old `status` lacks it, and clients are upgraded last.
- The old `status` released a predecessor that ran 6912f48, and the new one did only after that predecessor's upgrade. `restart_batches` does not include predecessors.

## Not tried

- Upgrades on full or read-only disks, with wrong clocks, with partitions, or under systemd.
- The cursor of an RPC subscription, an old directory of the example rollup, and Rust programs built against an old release.
- The duration of the first sweep with a full history of 1,023 validators.
