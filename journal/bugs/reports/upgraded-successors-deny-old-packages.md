# In an upgrade from 6912f48 or 0.1.0, successors deny all earlier packages until a quorum is upgraded

**Kind:** a wrong answer and an outage for old packages. **Promise:** `list` says `is_certified` if a quorum holds the shards, `follow` returns the package, and `receipt` works (docs/cli.md). The changelog's limits of mixed versions name no exception.

**Trigger:** under 6912f48, two of six validators were replaced during retention, and their handovers ended. Those two are upgraded first. All six validators are up.

**Expected:** a package from before the replacements stays certified.

**Got:** `list` says `is_certified: false`, `follow` does not return it, and `receipt` fails with "4 validators sent a valid assurance, but the quorum is 5". In loaded upgrades with three successors, `receipt` failed from both 6912f48 and e1ce96c, and `fewest_holders` fell to 3. It recovered once a quorum was upgraded.

**Repeats:** two of two runs of the script. The control passed.

**Cause:** as in `upgraded_successor_ready_too_early`, each successor starts its finished takeover. `verify_held_reports` (crates/node/src/custody/inheritance.rs) needs the seals of a quorum, and those releases do not serve CE 214. `unverified_slots` therefore stays, and `Seals::check_shards` and `may_assure` refuse every report in it.
