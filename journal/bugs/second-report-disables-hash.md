# Two guarantors disabled a certified package's hash

An independent tester of the known issues found it, with `reads/test_second_report_disables_hash.py`. Two colluding guarantors had a second, false report of a package certified. Reads and imports by its package hash then failed as `Disputed`.

**Cause.** Both reports match the package, and only refine tells them apart.

**Fix.** `Recovery::resolve_dispute` rebuilds the bundle and refines it, for clients, RPC, the gateway and importing guarantors. A report that refine reproduces wins if all others are refuted: the correct report is never refuted, and if it is not certified, the colluders could have certified a sole false one anyway. Python does the same for `publish`.

An earlier attempt stopped because no quota covers this work. So a validator runs one such refine at a time for imports and one for RPC, only for a package that the schedule authorizes, and keeps 1,024 verdicts. Trusting the importer's choice instead would let it import the false report.

**Tests.** `disputed_package_resolves_to_its_correct_report`, `dispute_over_a_mapping_is_resolved_by_refining_the_ancestors` and `test_matching_report_disputes_only_with_over_a_third_of_holders`. `package_with_only_false_reports_stays_disputed` keeps the refusal.

**Cost.** One bundle and one refine per disputed hash and process.

**Long chains.** Two reports with different mappings can both be reproduced, so every ancestor by hash is refined. That stopped after 8, to bound the recursion. It is now a loop that visits each ancestor once and ends after 240 s. It starts only if refining the disputed reports has not decided. The tests are `dispute_over_a_mapping_is_resolved_after_a_long_chain`, with 100 ancestors, and `test_report_with_proven_mappings_wins_over_an_unrefuted_one`. A read that ends as `Disputed` can now take those 240 s.

**What remains open.** Each case is a refusal, as 5c6e8ca documented for every dispute.

- **An expired ancestor** (`dispute_over_a_mapping_is_resolved_after_an_ancestor_has_expired`). No rule of the reader is safe, because two histories leave the same stored data. In one, the chain is correct and the second report has an invented mapping. In the other, the colluders showed the builder correct guarantees of the ancestors, certified only that of the last package, and then certified a chain that starts with a false result. The correct report is then the one that contradicts the chain. Only the first ancestor's bundle tells the two apart, and it is deleted. The roots of CE 253 name the chain's root in both. Believing a sole report at some depth fails in the same way, so a chain that takes over 240 s stays disputed too. A builder could refuse a receipt until its parents are certified, but then an honest child of an uncertified parent would never get one.
- **Python runs no PVM program** (`test_dispute_over_a_pvm_result_is_resolved`), and Rust's reads run no custom native program. Only running it refutes a false result. Asking validators would let any client make a third of them refine, outside every quota.
