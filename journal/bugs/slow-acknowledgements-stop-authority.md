# One lying validator kept the authority from signing

An independent tester of lying validators found it, with `authority/test_slow_acknowledgements_stop_authority.py`. A validator acknowledged one more epoch per offer, and the schedule ended.

**Cause.** The authority repeated its offers while a validator's stated end grew, and waited for every validator.

**Fix.** It continues only after an acknowledgement of all offered records. That alone would still let a liar take 5 s per 32 records of history, so it also repeats no offer once a quorum has held every record for 5 s. A deadline on the whole exchange was rejected: an honest validator whose first address is dead would count as unreachable, which permits its replacement.

**Test.** `validator_that_acknowledges_records_slowly_does_not_delay_the_authority`.

**Cost.** A validator that is far behind gets the remaining records from its peers.

## Other loops that a peer drives

Every `loop` and `while` of the node, the clients and the authority was listed. Those that a reply can continue were read, except the followers', the listings' and a successor's, which have reports of their own. None was run against a liar.

| Loop | Bound |
|---|---|
| Fetching records | Each turn needs a new signed record. A liar that sends one per request slows a catch-up, unless another peer is asked meanwhile. |
| Copying guarantees, merging ticket pools, confirming a handover | Each turn needs a new verified item, or one that is proven excluded. |
| Comparing recent listings, `select_listed` | A page limit, or at least one slot per turn |
| Statuses of a submission, group updates, forwarded uploads | The package's or the call's deadline |
| Python's survey, while it finds no certified report | It had only the caller's timeout, and is fixed: see `bugs/endless-survey-stops-read.md`. |
