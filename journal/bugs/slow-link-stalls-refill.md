# A refill nearly stopped on a link slower than `repair_mbit`

**Found by** an independent tester of durability. An empty validator behind 50 Mbit/s stored 5 to 8 Mbit/s, while its link was full.

**Cause.** Requests started at `repair_mbit`, whatever arrived. The replies shared the link, exceeded fixed timeouts at both ends, and were requested again from their first byte.

**Fix.** A reply does not time out while it gets its share of 1 Mbit/s, and its sender has a timeout for each part. No request starts while over a third of the validators are sending a reply that has taken 2 s. The copies from predecessors and from holders have the same timeout.

**Cost.** A faulty repairer can hold a request for as long as its reply takes at that rate. A slow reader can hold 12 replies in a repairer's memory.

**Tests.** `refill_uses_most_of_a_link_that_is_slower_than_repair_mbit` in the simulation, and `repair/test_slow_link_stalls_refill.py`. [Repair on saturated machines](../repair-under-load.md) says why it does not use `TransferWindow`.

The reproduction and its control passed again on d1940e06, on an idle host.
