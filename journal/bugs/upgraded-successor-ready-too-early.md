# An upgraded successor was ready while it denied its shards

An independent tester of upgrades found it, with `upgrade/test_upgraded_successor_ready_too_early.py`. With the next batch down, `list` called a certified package uncertified.

**Cause.** A successor that took over under 5c6e8ca inherits its exclusions at the upgrade, and claims no shard of its predecessor's slots meanwhile. Readiness ignored that.

**Fix.** Readiness waits for the inheritance of a takeover that preceded the start, unless its verification has failed for lack of peers. A takeover before `state/settled-end` happened under a release without seals, and has nothing to inherit. Such a successor could not verify its reports until two thirds were upgraded.

**Test.** `upgraded_successor_becomes_ready_only_once_it_assures_its_shards`.

**Cost.** Such a successor is ready only after reading its history's seals.
