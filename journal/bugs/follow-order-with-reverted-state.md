# A restored state reversed two packages

Found by an independent tester of the clients' recorded histories, with `follow/test_follow_order_with_reverted_state.py`. Two blocks of one slot went from state X to Y and back, and the second came first in 8 of 14 slots.

**Cause.** Each appeared to import from the other, and report hashes broke that cycle.

**Fix.** Both followers survey the roots of a cycle (CE 225), and start with the package whose imports an earlier package has exported too.

**Test.** `importer_follows_its_exporter_if_it_keeps_or_restores_an_earlier_state` and `test_importer_follows_its_exporter_if_it_exports_an_earlier_state`.

**Cost and limits.** One survey per root of a cycle. If every state of the cycle is older, or the first exporter has been deleted, the roots define no order.
