# No follower passes a gap, and falsely encoded shards give 503 for good

A review of the manual listed both (K44, K51). They were only read, and both are open.

## A gap

A gap's packages have expired, and no copy is left. A follower that passed it would return an order with omissions as the final one, and a rollup's node would compute another state than its peers. So no fix exists. A follower that does not need those packages starts after the gap with `--from-slot`.

A pause of two retention periods also cuts the link to earlier history, if the core had events meanwhile. That path needs the roots of subtrees among the deleted events, and which ones depends on where the archive stopped. Validators could supply them only by keeping hashes of every event for ever. All that is left is the signatures of retired keys, which an honest store and a forging one present alike. So no fix exists while validators' storage is bounded and retired keys are untrusted.

## Falsely encoded shards

A get verifies only the segments that it needs. With a false encoding, some sets of shards give those segments and others do not, and the colluding guarantors can serve them to whom they like. So one gateway can have answered 200 while another finds the encoding false, and 418 there would fork the chain. **No fix exists that keeps the verdicts of today's rules.**

A new rule of the chain could decide it: a commitment is valid only if its whole package re-encodes to the erasure root. That was not built, because it is a feature with these costs:

- Every get rebuilds the whole package, which is up to 8 MiB of bundle and exports for a shared input of 1 KB.
- A late node must not take "invalid" from an untrusted store, so archives need a new object with R shards and their paths.
- All nodes of a chain must adopt it at one time.
