# Handover leads

Each was tried on separate processes of the unchanged binary of c3a6f3c or 940aae5. Those that reproduced are in `checks/system/` (`test_lost_keys_recovery_refused`, `test_moved_successor_blocks_release`, `test_piped_desired_state_fails`).

## Reproduced, without a script

CE 226 and 252 have new meanings, although 6912f48 still serves the old ones. Its validators therefore do not refuse `GetProposal` as `Unsupported`. A new authority logged "0 validators confirmed the schedule" with six of them and "2 validators" with four, and the schedule ended. The authority of 5c6e8ca extends it. The changelog says to upgrade the authority last, which avoids this. A script would need the old binary.

The simulation reproduced two more: [a copied declaration](../lost-declaration-covers-live-predecessor.md) and [a predecessor without its volume](../predecessor-without-volume-released.md).

## Held

| Lead | Tried | Result |
|---|---|---|
| A procedure loses shards, or never ends | Six runs of about four minutes under load, on 6 and 9 validators, one with expiry and two mixed with 5c6e8ca. Random steps: replacements with a live, dead or restarting predecessor, a returning key, live backups of one or two validators, empty disks, key rotation, a moved authority, the end of the schedule and full restarts. | About 6,900 receipts. After each step `list` had them all, and a validator that was whole, or whose predecessor could stop, served their shards. Shards of the last 28 or 60 slots were not probed. |
| Successors of lost keys cannot be replaced | Three lost keys with `is_predecessor_lost`, and two without it. Their successors were replaced, and another disk was emptied. | All became complete, and reads and receipts worked. |
| A handover in an outage gives wrong answers | A third down before and after the successor's start, with restarts and an ended schedule | Reads worked, no listing claimed to be complete, and all recovered. |
| Predecessors that 5c6e8ca released block closing | Three replacements, then an upgrade, an empty disk and a stopped validator | All were complete. |
| A moved predecessor is not found | It moved, and its successor's disk was emptied | It was released. |
| Proposals slow the authority | `--once`, `--dry-run` and a rotation, with a dead validator and DNS names | 4.1 to 4.3 s, as on 5c6e8ca. |
| `stale_may_stop` still fails | One run on 940aae5 | It passed. |

## Not tried

- The authority keeps its last valid target, but checks that again against each new record. If an interrupted proposal puts a key at one index, and an adopted edit at another, `check_indices` then fails before every signature, until the file is corrected. This is fixed: see `bugs/interrupted-proposal-stops-schedule.md`.
- Directories on overlayfs may change their inode numbers after eviction from the cache, which `PinnedPaths` would take for a replacement.
- `assuring_count` includes a validator that does not answer the custody request. This is fixed: see `dropped-errors.md`.
- Relocation (6fb16e9) was only read. Empty a disk after a whole retention window, then restart it, restore a live backup or roll back right after each section is deleted.
