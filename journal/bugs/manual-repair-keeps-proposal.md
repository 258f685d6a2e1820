# The documented repair of an even split stopped the authority

An independent tester of the schedule's fixes found it with `authority/test_manual_repair_keeps_proposal.py`. Afterwards, the repaired validators refused every proposal.

**Cause.** The procedure deleted the dropped side's records but kept its last proposal, whose later epoch superseded each new one.

**Fix.** The procedure also deletes `state/proposal`, as the automatic repair does. A validator cannot discard it whenever its log is shorter: after damage to the log, the proposal may be the only trace of a signed record.

**Test.** The script, which reads the procedure from the operator guide. No code changed.

**Cost.** None.
