# A cycle was misordered if both roots had an expired exporter

An independent tester of the fixes of followers and disputes found it, with `follow/test_follow_order_with_two_expired_states.py`. Half of the importers came first.

**Cause.** CE 253 names no slot, so an exporter that had expired before the import counted as its source. So did a stored one.

**Fix.** Both followers count only exporters that were retained in the importer's slot. The row of an expired root now has its anchor slot in place of four redundant bytes, and CE 218 returns the highest. That replaces the second pass over CE 253.

**Test.** `importer_follows_its_exporter_if_it_restores_the_state_of_a_deleted_package`, in the simulation and in Python, now has such an exporter.

**Cost and limits.** Equal roots of different slots no longer share a row, which stays within the documented 80 bytes per shard.
