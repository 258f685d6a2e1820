# A rolling upgrade did not wait for the first sweep

An independent tester of the store found it: `upgrade/test_upgrade_leaves_no_synced_quorum.py`. From the second or third upgraded validator on, every gateway's `/ready` was 503.

**Cause.** A validator without a checkpoint calls no key unknown until it has swept its closed slots, but was ready at once. The procedure waits only for `/ready`.

**Fix.** `/ready` is 503 during that sweep. It is 200 once the sweep only waits for a validator that is down, so that one outage does not take others out of service.

**Test.** `sweep_does_not_pass_a_lost_report_while_a_holder_is_down` checks the status from which readiness follows.

**Cost.** Each batch of the first upgrade takes as long as its sweep.
