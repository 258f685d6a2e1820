# A distant ancestor's sole report decided a dispute

A review of the promises found it by reading. Two reports of a package with different mappings can both be reproduced, so a reader refines the ancestors. Beyond the parents and eight more, it believed an ancestor's only report. Colluders that had certified a chain from a false ancestor could thus have their report returned in place of the correct one.

**Fix.** Such an ancestor stays unproven, and the package hash is `Disputed` unless refine refutes all other reports.

**Test.** `dispute_over_a_mapping_stays_unresolved_after_a_long_chain`, which fails without the fix. It replaces `dispute_over_a_mapping_is_resolved_after_a_long_chain`, which required the unproven answer for 100 ancestors. The case of nine ancestors must still resolve, and that of ten is new.

**Cost.** Two colluding guarantors can disable reads and imports by the hash of a package that has more than nine retained ancestors by hash. Its report hash and segments root still work.

**What remains.** An expired ancestor is still proven by its only confirmed root, as `second-report-disables-hash.md` explains.
