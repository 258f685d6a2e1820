# A subscription kept its batch's read budget

Found by an independent tester of the connectors, with `connectors/rpc_batch_subscription_holds_read_budget`.

**How it showed.** After a batch of `subscribePackages` and a read, large reads on that connection never ended.

**Cause.** The subscription kept the `Call` that owned the reservations.

**Fix.** The reservations move to the response, and end when that is sent.

**Test.** `subscription_does_not_keep_the_read_budget_of_its_batch`.

**Cost.** None.
