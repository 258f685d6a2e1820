# A restored state was misordered once its earlier exporter had expired

An independent tester of the followers found it, with `follow/test_follow_order_after_exporter_expired.py`. In 7 of 12 pairs, both clients returned an importer before its only exporter.

**Cause.** A follower breaks a cycle of roots by asking which root had an earlier exporter. That survey finds nothing once the exporter has been deleted.

**Fix.** If no stored exporter breaks the cycle, both clients also ask for the expired roots (CE 253). Stored ones go first, since an expired one may have expired before the import.

**Test.** `importer_follows_its_exporter_if_it_restores_the_state_of_a_deleted_package`, in the simulation and in Python.

**Cost and limits.** Further polls in such a slot. Earlier releases kept no roots of what they deleted.

That fix was incomplete, and `bugs/follow-order-with-two-expired-states.md` has its replacement.
