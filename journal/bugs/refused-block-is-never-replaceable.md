# A refused block could be neither certified nor replaced

**Found by** an independent tester of the builder's tools. A block above `bytes_per_slot` gave an unknown outcome at each resumption. 40 slots later, a smaller block at that index still gave `OtherBlock`.

**Cause.** The journal forgot a block only after `Rejected`, and a chain never waits for `Expired`. So every refusal without a proof, and every timeout, kept its index for good. The client also did not use the roster's quota as such a proof.

**Fix.**
- `submit_block` asks the ledger about each recorded package of other content, and accepts the new block if all have expired. Any other verdict, or none, gives `OtherBlock`.
- A package that exceeds its builder's quota in every epoch of its signing window is `Rejected`, so its block is replaceable at once. A core's `bytes_per_slot` is no such proof, since validators of 0.3.0 ignore it.
- A stopped chain's message says whether its block may be replaced.

The expired entries stay in the file. An entry of new content shows that the earlier ones had expired, so a resumption needs no ledger.

| Option | Why it lost |
|---|---|
| Deleting the expired entries | The journal names no network. Opened with a wrong `network.json`, whose ledger has none of its packages, it would lose its guard against a fork. |
| Letting the chain wait for `Expired` | It would stop 20 slots later, and only for a builder that waits. |

**Cost.** A block of other content costs one read of the ledger for each recorded package. After retention the ledger has no verdict, and the index stays taken. An earlier release gives `OtherBlock` for an index that was replaced in this way.

**Tests.** `block_with_an_unknown_outcome_can_be_replaced_once_its_packages_have_expired`, `block_above_its_quota_is_rejected_and_can_be_replaced_at_once`, and `chains/test_refused_block_is_never_replaceable.py`.
