# Two guarantors disabled a certified package's hash

An independent tester of the known issues found it, with `known/second_report_disables_hash`. Two colluding guarantors had a second, false report of a package certified. Reads and imports by its package hash then failed as `Disputed`.

**Cause.** Both reports match the package, and only refine tells them apart.

**Fix.** `Recovery::resolve_dispute` rebuilds the bundle and refines it, for clients, RPC, the gateway and importing guarantors. A report that refine reproduces wins if all others are refuted: the correct report is never refuted, and if it is not certified, the colluders could have certified a sole false one anyway. Python does the same for `publish`.

An earlier attempt stopped because no quota covers this work. So a validator runs one such refine at a time for imports and one for RPC, only for a package that the schedule authorizes, and keeps 1,024 verdicts. Trusting the importer's choice instead would let it import the false report.

**Tests.** `disputed_package_resolves_to_its_correct_report`, `dispute_over_a_mapping_is_resolved_by_refining_the_ancestors` and `test_matching_report_disputes_only_with_over_a_third_of_holders`. `package_with_only_false_reports_stays_disputed` keeps the refusal.

**Cost.** One bundle and one refine per disputed hash and process.

**What remains open.**

- Two reports with different mappings can both be reproduced. Believing the parent's sole report is unsafe: a package can import a parent that was guaranteed but never certified, and colluders can certify a false chain in its place, to any depth. So every ancestor by hash is refined, and with over 8, or an expired one, the hash stays `Disputed`. `dispute_over_a_mapping_is_resolved_after_a_long_chain` is the expected failure.
- Python runs no PVM program, and Rust's reads run no custom native program, so they cannot refute a false result of one.
