# A successor stopped following the ledger on a slow link

An independent tester of the repair found it ([report](reports/slow-handover-stalls-ledger.md)). A successor behind 10 Mbit/s fell 25 to 30 s behind the ledger during its handover, in five runs of five.

**Cause,** by reading. Twelve copies queue at one predecessor. Those that have not begun after 15 s time out, so the predecessor counts as silent, and their shards are requested from all repairers at once. Since [the fix of slow refills](slow-link-stalls-refill.md), those replies no longer time out while they advance, and they crowd out the ledger's.

That fix stays, because the old bug was worse: e94e9b63 restored nothing for 50 s in the same test.

**Fix.** A request to a peer never times out before an earlier reply of that peer would (`Downloads::run_request`). That reply must still get its share of 1 Mbit/s, so a predecessor that stalls costs what it did.

**Test.** `repair::load::handover_over_a_slow_link_needs_no_repairer_and_follows_the_ledger`. It takes 50 s, with no request to a repairer and at most 2 blocks of lag. Without the fix it fails, with 92 s, 18 requests and 9 blocks. `repair/test_slow_handover_stalls_ledger.py` had shown the bug only on saturated CPUs.
