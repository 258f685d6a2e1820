# Open: a restored state is misordered once its earlier exporter has expired

An independent tester of the followers found it, with `followers/follow_order_after_exporter_expired`. In 7 of 12 pairs, both clients returned an importer before its only exporter.

**Cause.** A follower breaks a cycle of roots by asking which root had an earlier exporter. That survey finds nothing once the exporter has been deleted.

**No fix has been tried.** The likely one also asks for the expired roots (CE 253) by segments root.
