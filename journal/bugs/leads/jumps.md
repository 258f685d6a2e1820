# Independent tests of the fixes for clock jumps and upgrades

Each run had six processes of a74291b. The four finds are in `checks/system/` (`test_expired_package_gets_receipt`, `test_jump_in_outage_stops_listing`, `test_jump_loses_announced_address`, `test_restart_after_upgrade_delays_deletion`).

## Tried without a find

- After a jump: both clients' listings and reads, RPC's reads, the gateway and `audit`. The audit of an overtaken importer also passed after its parent's retention had ended.
- Listings and reads after a jump of 420,000 slots, with one validator down, and with two refills followed by two other outages.
- Four replacements, with a jump during the first. A successor that moves after a jump, also with a restart of its predecessor.
- Listings and reads at the end of retention under load: after an outage of all validators, and after their upgrade at once from each of three releases. No retained package was refused.
- An upgrade from 6912f48 in which each validator first runs alone.
- One run each of `mixed_group_refuses_long_upload`, `status_has_quorum_in_partition`, `burst_takes_late_reservation`, `chain_by_root_is_reversed`, `follow_cursor_passes_unread_socket`, `gateway_keeps_future_anchor` and `lost_floors_taken_for_upgrade`.

## Leads

- Seen in 3 of 3 runs, without a control or a script: for an expired package with two holders, of which one had run without its volume, RPC's `packageStatus` on another validator is the error "2 of the 3 required shards were received", and not `failed`. `survey_reports` in crates/recovery/src/conflicts.rs needs the package.
- Seen in one of those runs: `list` omitted that package, and after a jump had it again, with `is_certified: false`.
- Seen once: after a jump, one refill made an undecided package with three holders certified. It did not in three runs in which the builder had been told `Expired`.
- Not tried: liars in CE 228 and 248, a jump during a rolling upgrade, several jumps, silent relays, and the sync of `follow`'s output file.
