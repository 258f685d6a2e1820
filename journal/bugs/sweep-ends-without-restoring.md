# The first sweep passed reports that it could not restore

An independent tester of the store found it: `repair/test_sweep_ends_without_restoring.py`. Two of six validators started on live backups without a checkpoint while a third was down. They were called whole without a certified package, which two more replaced disks then destroyed.

**Cause.** The sweep advanced whatever its round achieved. Reversing an exclusion needs two thirds of holders, and three had answered.

**Fix.** After a round, the sweep reads all seals again. It stops at the first slot with fewer than two thirds of answers, or with an absent report whose holders and silent validators together make two thirds. Its sample grew from 6 to 32, because it visits each slot once.

**Rejected.** Admitting such a report from a third of holders would let an upgrade of all validators reverse true exclusions.

**Test.** `sweep_does_not_pass_a_lost_report_while_a_holder_is_down`.

**Cost.** After an upgrade, a report that splits the validators keeps those without it incomplete until enough of the silent ones have answered.
