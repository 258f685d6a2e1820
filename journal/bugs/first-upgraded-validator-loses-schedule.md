# The first validator that was upgraded from 0.1.0 got no further record

An independent tester of the runbook found it, with `upgrade/test_first_upgraded_validator_loses_schedule.py`. The validator's schedule ended one horizon after its upgrade.

**Cause.** The fix of `bugs/restored-validator-follows-retired-key.md` accepts an offer only after it has fetched a third's records over CE 233, which 0.1.0 lacks.

**Fix.** A validator fetches over CE 210 from a peer that refuses CE 233 as `Unsupported`.

**Test.** `records_are_fetched_from_peers_of_a_release_without_ranges`.

**Cost.** One refused request per fetch from such a peer.
