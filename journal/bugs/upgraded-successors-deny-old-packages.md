# In an upgrade from 6912f48, successors denied all earlier packages

An independent tester of upgrades found it, with `upgrade/test_upgraded_successors_deny_old_packages.py`. With all six validators up, an old package got no receipt and was listed as uncertified.

**Cause.** Each upgraded successor began to inherit the exclusions of a takeover that had ended long ago. That needs peers' seals, which those releases do not serve.

**Fix.** A takeover before `state/settled-end` has nothing to inherit, as in `bugs/upgraded-successor-ready-too-early.md`. It costs nothing.

**Test.** `successor_of_a_release_without_seals_assures_its_shards_after_its_upgrade`. It fails in a build whose `Inheritance::load` ignores `state/settled-end`.

**An upgrade just after the takeover.** Those releases save that cursor every 32 slots, and only for settled slots, so a successor that was upgraded within that lag still refused. A margin was rejected, because it would also skip the inheritance from an upgraded predecessor whose term ends just after the upgrade. Instead, a peer that refuses CE 214 as `Unsupported` now counts as not having excluded the report. A liar could say that with a seal too, and silence still counts for nothing.

`successor_that_is_upgraded_just_after_its_takeover_assures_its_shards` fails without that. Its peers used to stall, and now refuse as those releases do. It also requires that three refusals of six do not suffice. This part was not run against a real 6912f48.
