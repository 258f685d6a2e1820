# Without roster proofs, the last known validators no longer suffice (open)

An independent tester of the ledger's fixes found two regressions of the [roster proofs](../roster-proofs.md). In both, `status` calls running validators unreachable, `fetch` waits without an error, and an empty validator never becomes ready. The ledger continues, and no answer of a read is wrong.

| Trigger | Cause | Expected failure in `checks/system/schedule/` |
|---|---|---|
| Five of six are replaced, and the last has refilled an empty disk, or ran 0.4.0 during the replacements. | A validator stores only the heads that it has served itself. | `test_last_known_validator_has_no_roster_proof.py` |
| Four of six keys are recovered, and one of the two others stops. | No proof crosses a recovery. | `test_recovered_network_needs_all_known_validators.py` |

**The change stays,** because the bug that it fixes was worse: one liar with a retired authority key could give a client a false schedule. A bootstrap peer is the documented way around both cases.

**Fixes to try.** A refill can copy the proofs from its peers. The CLI should name `--bootstrap-peer` when `get_unproven_epoch` is set.
