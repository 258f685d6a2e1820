# A rolling upgrade from 6912f48 or 0.1.0 stopped at its first batch

An independent tester of upgrades found it, with `upgrade/test_upgrade_from_older_release_never_ready.py`. The first upgraded validator's `/ready` stayed 503.

**Cause.** Readiness waited for the [first sweep](upgrade-leaves-no-synced-quorum.md), which needs seals from two thirds. Those releases serve none.

**Fix.** Readiness does not wait for the sweep while the last reading of the seals had too few answers although a quorum was connected. The validator stays incomplete until it has swept.

**Test.** `upgraded_validator_becomes_ready_among_peers_that_serve_no_seals`.

**Cost.** If over a third of the connected peers time out, a sweeping validator is ready until its next reading.
