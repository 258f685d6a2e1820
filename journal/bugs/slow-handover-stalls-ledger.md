# A successor stops following the ledger on a slow link (open)

An independent tester of the repair found it ([report](reports/slow-handover-stalls-ledger.md)). A successor behind 10 Mbit/s fell 25 to 30 s behind the ledger during its handover, in five runs of five.

**Cause,** by reading. Twelve copies queue at one predecessor. Those that have not begun after 15 s time out, so the predecessor counts as silent, and their shards are requested from all repairers at once. Since [the fix of slow refills](slow-link-stalls-refill.md), those replies no longer time out while they advance, and they crowd out the ledger's.

That fix stays, because the old bug was worse: e94e9b63 restored nothing for 50 s in the same test.

**Not tried.** A copy's wait for its first part should not count while the same predecessor delivers an older one, as in `TransferWindow::wait_for_timeout`.

**Test.** `repair/test_slow_handover_stalls_ledger.py` passed on d1940e06 with spare CPUs, so it is no expected failure. That code also merges batches, but nothing in it addresses this cause, so the bug counts as open.
