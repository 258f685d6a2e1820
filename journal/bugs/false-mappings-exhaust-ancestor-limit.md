# A false report used up the ancestors that the correct one needed

An independent tester of the clients found it, with `imports/test_false_mappings_exhaust_ancestor_limit.py`. Reads and imports by the hash of a package with five ancestors failed as disputed. An independent tester of the custody and audit fixes found the same cause in Python, with `reads/test_five_disputes_disable_python_read.py`: each nested dispute resolved its ancestors again.

**Cause.** All candidates shared one limit of 8, and each was charged for the same ancestors again.

**Fix.** The limit no longer ends a dispute (`bugs/second-report-disables-hash.md`). Candidates also share the ancestors that are proven, in both clients, so false ones do not multiply the time. Python still stops after 100 disputed ancestors, since each nests a search.

**Tests.** `dispute_over_a_mapping_is_resolved_after_a_long_chain` and `test_false_mappings_do_not_repeat_the_dispute_of_a_parent`.

**Cost.** One entry in memory per ancestor, until the dispute ends.
