# RPC called an expired package `available`

Found by an independent tester of the connectors, with `connectors/rpc_available_after_expiry`.

**How it showed.** 30 slots after retention, the validator that had submitted the package still answered `available`.

**Cause.** A remembered receipt was never compared with the end of retention.

**Fix.** Each remembered or found guarantee is checked against the validators' floors, and an expired one gives `unknown`.

**Test.** `package_is_not_available_after_its_retention`.

**Cost.** None.
