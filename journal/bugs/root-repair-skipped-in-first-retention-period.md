# A successor in the first retention period never logged the end of its root repair

An independent tester of importers saw it for six successors in two runs (`bugs/leads/importers.md`). There is no script. The README tells operators to wait for "the repair of expired roots has ended" before the next replacement.

**Cause.** The repair started only if `closed_end` was below the oldest retained anchor. On an empty disk in the first retention period, both are 0.

**Fix.** A validator that starts after slot 0 without a closed slot also runs the repair. One that starts in slot 0 or earlier has missed no package, and still logs nothing.

**Rejected, without being built.** Logging the line without a repair could be false: shortly before the first expiry, a parent can expire while its shard waits for repair.

**Test.** `successor_logs_the_end_of_its_root_repair_in_the_first_retention_period` finds no line without the fix. It also checks that a restart repeats no repair. On six real processes, a successor logged the line about 30 slots after its start with the fix, and not within 60 slots without it, in one run each.

**Cost.** Such a validator now fetches the package of every retained importer, as one in an older network does (`bugs/outage-after-refills-stalls-audit.md`).
