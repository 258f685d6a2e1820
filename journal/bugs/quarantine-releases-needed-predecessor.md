# A release left a certified package without enough holders to admit it

A review of the simulation's checks found it with random seed 230. It was not reproduced on real processes. Seven of twelve validators never regained their shards of four certified packages. They stayed unsure, and began to exclude the packages once the retired key lied.

**Cause.** The fix of `bugs/split-report-blocks-release.md`. Only V/3 + 1 holders remained, and one was cut off. The successor of another was therefore unsure, quarantined the reports, and confirmed their shards. Its predecessor was released, and took with it a statement that the admission needed, since a quarantined report is not listed as held.

The same copy bypassed the group quota. With seed 334, a successor stored 216 reports of a group whose quota was 54.

**Fix.** A successor copies a slot's unsure reports only once more than a third have excluded each, which shows that it was not certified in its window. A split report passes that test. A first fix refused only the confirmation, which left the quota open.

**Test.** `predecessor_is_needed_while_the_admission_of_a_certified_package_depends_on_it`, which fails without the fix.

**Cost.** A release waits while an outage leaves a report undecided. As in 5c6e8ca, it also waits for a report that a faulty group's quota keeps unsure.

**Not covered.** By reading only: a report that repair certifies after its window can have an honest excluder, and with a lying third it then passes the test. A report that a successor quarantines while its predecessor is silent still counts towards a later release.
