# Retention leads that did not reproduce

An independent tester of the core tried these on separate processes of 41190ab. Those that did reproduce are in `checks/system/` (`test_expired_forgery_validates_import`, `test_failed_a_query_moves_schedule_to_ipv6`, `test_repeated_hash_hides_expired_root`).

| Lead | Tried | Result |
|---|---|---|
| Relocation loses shards | One of six validators was refilled under load, and then had about 275 faults: kills, ext4 shutdowns without a journal flush, live backups in random file order, EIO from reads, writes, syncs, renames, truncations and unlinks, and runs of 5c6e8ca. About half began just after a record was seen in two sections. Few stores had an index run. | Once whole, it served every retained shard. No kill, shutdown or EIO was taken for a loss. |
| A flood displaces first packages, or exceeds the assurers' quota | Four builders of one core sent up to nine packages per slot each, for 70 slots: with rotations of 1 slot, and of 10 with one of nine validators down | No validator was incomplete. With one down, 7 of 280 submissions took 9 s or timed out at 15 s. Probably the builder's own flood took the reservation while the client dialed that validator; this was not confirmed. |
| Renewed stalled reads block readers | 100 to 400 keys per validator repeated a 16 MiB request and read nothing | `fetch file` succeeded after 10 s, and `fetch bundle` after 20 s. |
| A builder's renewed stalled uploads block another | Six empty uploads per guarantor for each of 20 packages of 12.6 MB | The other builder's receipts took at most 0.8 s. |
| Incomplete streams exhaust memory | 1,000 connections with 64 incomplete streams each, of five kinds and with gaps | At most 334 MiB. Submissions succeeded. |
| Dual-stack sockets hide a moved validator | Five moved to secondary IPv4 addresses, also with `bindv6only` and `disable_ipv6` | All submissions and reads succeeded. |

## Seen, without a script

- One validator loses a section's expired roots after a transient EIO from a read, rename or truncation. `maintain` in `custody/maintenance.rs` calls `expire` although `save_expiring` has failed. It also lost some after a restored live backup, and after a run of 5c6e8ca. An audit fails only if more than a third lack the same root.
- After a run of 5c6e8ca, the next start often logs "retained entries are missing", although every retained shard is served. That release deletes sections without writing `expired-end`.

## Read, not run

- With `package_memory_mib` below about 200, a stalled upload of a repeated package can hold most of its lead's share at both co-guarantors, where nothing evicts it.
- `ReportBudget` assumes three honest guarantors. One that shares different packages with each co-guarantor could reach 112 reports, against a quota of 84.
- Beyond 1,024 connections, the one whose last stream started or ended earliest is closed, which can be a long upload in progress.
- Python's DNS lookups use the default executor, as its report check does. Many silent names could delay receipts.
- CE 228 was not tried together with a shared clock jump.
