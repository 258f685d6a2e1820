# An excluded package stayed `guaranteed` in RPC

Found by an independent tester of the connectors, with `connectors/rpc_expired_outcome_hidden`.

**How it showed.** `submitAndWait` said `expired`, while the status stayed `guaranteed` and its subscription never ended.

**Cause.** Any guarantee overrode a remembered failure, although `expired` is final and can follow a guarantee. Without a submission, nothing read the seals.

**Fix.** A final failure is returned without a lookup. From the settled slot on, a guaranteed package is checked against the seals, with the rule that a submission uses. A subscription keeps its guarantee, because a lookup may stop finding an excluded one.

**Test.** `guaranteed_package_that_a_quorum_excludes_ends_as_expired`.

**Cost.** The status of an older package also reads the seals of a third of the validators.
