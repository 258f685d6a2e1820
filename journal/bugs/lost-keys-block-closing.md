# No slot closed after the recovery from lost keys

An independent tester of the operator's tools found it, with `handover/test_lost_keys_block_closing.py`: after three of six keys were replaced, no package could expire until retention ended.

**Cause.** An index whose predecessor is silent does not count as sealed, since that key may hold the only honest copy of a certified report. With more than a third of such indices, nobody can close a slot.

**Fix.** The operator of a successor sets `lost_predecessor`. Peers learn of it over CE 238, and its silent predecessors then count as empty disks in seals and shard polls. A predecessor that answers still counts. The recovery procedure now has this step.

No rule can replace the declaration. Predecessors that are lost look like predecessors that are cut off, and closing without the latter excludes a certified report (`successor_of_a_silent_holder_does_not_help_to_close_a_slot`). Closing later slots beyond a gap was also considered. A seal has one `closed_end`, so a reply across the gap would either exclude the gap or hide later exclusions, and both are unsafe.

**Tests.** `slots_close_after_the_loss_of_most_keys_only_once_operators_declare_it`. The script followed the old procedure, so it now sets the declaration on each successor. Nothing else in it has changed.

**Cost.** One request per reading and silent predecessor. A false declaration has the effect of a lost disk.
