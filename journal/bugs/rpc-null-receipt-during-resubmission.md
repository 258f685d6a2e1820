# `coreguard_receipt` was `null` during a resubmission

Found by an independent tester of the connectors, with `connectors/rpc_null_receipt_during_resubmission`.

**How it showed.** While the bytes of a certified package were submitted again, its receipt was `null` and its status `submitting`.

**Cause.** The newest submission's state was taken for the package's state, without a lookup.

**Fix.** The submission that has come furthest counts, and every state without a guarantee needs a lookup. If that fails, `receipt` gives the error, and a status gives the running submission's state, which denies nothing.

**Test.** `resubmission_hides_neither_the_receipt_nor_the_guarantee`.

**Cost.** The status of a package that is not yet guaranteed takes a lookup, of up to about a second.
