# A schedule that every validator had lost could not be restored

The black-box profile `years` found it, with seed 9109 at 44d5cad. Only the authority had the records, and five of the six keys of `network.json` were retired. No validator took the records, and the network never certified a package.

**Cause.** The fix of `bugs/restored-validator-follows-retired-key.md`. A validator accepts an offer only after it has caught up with a third of its last known roster, which no longer ran. `bootstrap_peers` cannot help while no peer has the records.

**Fix.** `coreguard node --records FILE` loads the authority's records file at the start. The other validators fetch the records from that one. `years` now starts one validator in this way.

**Rejected.** Accepting an offer once the offered roster answers, because a retired key can invent that roster. Only the operator can tell the two cases apart.

**Test.** `schedule_that_every_validator_has_lost_is_restored_from_the_records_file`. It fails in a build that accepts and checks `--records`, but does not give the records to the node.

**Cost.** One option, and a manual step in a recovery that the authority's offer used to perform.

**Expected failure.** `schedule/test_lost_schedule_needs_operator.py` runs the former `years`, without `--records` and without a bootstrap peer, as the profile `years-unassisted`.
