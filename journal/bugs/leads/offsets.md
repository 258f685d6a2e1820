# Independent tests of the fixes for overtaken packages and time offsets

The runs used a build with the Rust sources of c3349d9. The two finds are in `checks/system/` (`test_expired_cursor_skips_packages`, `test_new_follower_fails_after_outage`).

## Tried without a find

- New followers in the CLI and Python at the end of retention: without a fault, after an outage of three of six validators, and after an equal outage of all six, also with one validator down. The runs without a fault and with all six included `follow --audit` and `list`.
- One run each of `dry_run_ignores_network_offset`, `offset_stops_restarted_authority`, `status_ignores_network_offset` and `silent_relays_delay_every_core`.

## Leads

- From the code: a validator does not catch up a lag of under a 64th of retention, but clients take a lag of over a 1,000th for a jump. Downtimes of one validator after another could therefore cause `new_follower_fails_after_outage` too.
- From the code: with a silent validator and short slots, Python's `_run_pass` could repeat its listing of overtaken slots without reaching live packages.
- Not tried: the order of overtaken importers, RPC's cursors and the rollup example after an outage, followers after a real clock jump, and power loss with `follow`'s output file.
