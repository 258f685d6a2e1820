# A new follower failed if a recent package imported from an expired one

An independent tester of the core found it before any release had it, with `follow/test_expired_exporter_stops_new_follower.py`.

**Cause.** The follower looks up the exporters of recent importers, and validators still store expired guarantees. During its first poll the cursor's start is open, so the expired exporter became an undecided report, which then gave `ExpiredCursor`.

**Fix.** `look_up_exporters` omits an exporter that is not retained.

**Test.** `new_follower_omits_the_expired_exporter_of_a_recent_package` in the simulation, which fails without the fix.

**Cost.** None.
