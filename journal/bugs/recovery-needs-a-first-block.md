# `network recover` needs a first block

**Open.** The author of the recovery noted it in [ledger-schedule.md](../ledger-schedule.md). If a third of the keys are lost before the ledger's first block, as during an upgrade from 0.3.0, the command fails with "no validator has sent a valid head of the ledger". `ledger_recovery::recovery_replaces_keys_that_are_lost_before_the_first_block` is the expected failure.

**Cause.** An `AuthorityUpdate` starts from a snapshot that a quorum has signed, so that the authority's key alone can give no validator a state. Before the first block there is none. The origin would have to take its position, and it has the retention time, which each voter otherwise checks against its own.

**What a fix needs.** It needs a second form of the update, with an origin that each validator checks as it would a proposal, and the locks of height zero. Validators of e94e9b63 cannot decode that form, and those of 0.3.0 answer no request for locks. It was not built: it changes the protocol and the log's format, for a window that ends once a quorum has upgraded.
