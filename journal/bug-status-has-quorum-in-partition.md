# `status` reports a quorum during a partition (open)

An independent tester of the operator's tools found it with `runbook/status_has_quorum_in_partition`, which is the expected failure. With two of six validators cut off from their peers, `status` gives `has_quorum: true` while no package gets a receipt.

**Cause.** `count_assuring` counts each validator that has synced once and can write. No status message has the number of connected peers that `/ready` uses.

No fix has been tried.
