# A later package counted as an earlier exporter

An independent tester of the clients and connectors found it, with `follow/test_live_order_counts_later_exporter.py`. Three packages of one slot went from state Z to A, Z and A, and a live follower returned the second one first in up to 10 of 24 chains.

**Cause.** To break a cycle of roots, both followers took any exporter outside the batch for an earlier one, including a package that arrived during the poll.

**Fix.** They rank those exporters, and start with the importer whose roots rank highest. A returned or deleted exporter has the highest rank. Another loses one rank if the cursor selects it, since it is then returned later, and one if it has the importer's slot, since it may then be newer.

**Test.** `package_that_arrives_during_a_poll_does_not_count_as_an_earlier_exporter` and `test_later_package_does_not_count_as_an_earlier_exporter`.

**Rejected.** Ignoring only the selected, unfinished exporters leaves the bug if the third package has another core, and loses the order if Z's exporter is still uncertified.

**Cost and limits.** A lookup of the exporters' guarantees, unless a finished slot has one. If both roots have exporters of equal rank, the roots define no order.

**The script's check was wrong.** It also counted the order third, second, first, which was all that remained after the fix (3 and 4 of 24 chains). The first and the third package both import Z and export A, so a builder could have sent them in that order, with the same bytes. The script now counts an importer that precedes both, as its report does.
