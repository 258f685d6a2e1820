Status: open

# A package stays undecided while one validator is down

An independent tester of custody found it, with `outcomes/test_undecided_with_one_validator_down.py`. Of six validators, two hold the report, three do not, and one never returns. Replacing that one changed nothing.

**Fixed.** A replacement ends the wait if the successor has `lost_predecessor` (`bugs/lost-keys-block-closing.md`). The script's `--replace` sets it. The test is `package_that_a_dead_validator_leaves_undecided_expires_once_it_is_declared_lost`.

**Open.** No rule decides while the sixth validator is merely silent. Either it and two liars among the three have completed a certificate, or the two holders are liars that signed the report after its window. The same seals come from both histories. Excluding denies a certified package in the first, and admitting lets two keys add history in the second. `model_detects_either_decision_with_one_silent_validator` tries both rules, and finds both violations. The script without options still fails.

**A second review** looked for evidence beyond the seals. Nobody has counted a quorum (CE 243) in either history, and no holder can prove that it gave no assurance. Only the builder can tell an honest late report from an invented one. It would have to upload the bundle to the unsure validators, which would rerun refine, since two shards rebuild nothing after `--short-outage`. That is a new way into the store after the distribution window, in the node and both clients. It was not built.

## With the ledger

A later fixer checked the argument against the ledger's rules, and changed nothing. The five running validators make two claims and three denials, where a drop needs four and a certification five.

- **No rule may drop it.** The silent validator may only be cut off. If it holds the shard and two of the three deniers lie, five validators have assured the report, and a builder can have its receipt. Blocks, statements and the guarantee are the same in that history.
- **No rule may admit it.** Both holders may lie, and have signed the report after its window. The ledger was halted during that window, so no block shows that the report is older. Admitting it lets any two past guarantors add packages to settled slots, and two shards could not even rebuild it.

Both histories have two liars, which the promises allow, and the test's history cannot be told from either while the sixth validator is silent. So every rule that ends this wait breaks a promise of safety. In the variant `short-outage` the window is still open when the five return, but only two shards exist and every guarantor [has restarted](restart-stalls-package.md), and the builder returns after the window.
