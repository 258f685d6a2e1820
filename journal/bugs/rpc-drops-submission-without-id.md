# JSON-RPC answered a call without an `id` with success, and dropped it

An independent tester of the builder's tools reproduced it (A25, K57), with `rpc/test_rpc_drops_submission_without_id.py`. The reply was HTTP 200 with `null`, which is also the result of a successful submission.

**Cause.** `jsonrpsee` runs no method for a notification.

**Fix.** A notification gets error -32600, also in a batch. Running it would follow JSON-RPC 2.0 more closely, but a refused submission would then still look like a success.

**Test.** `call_without_an_id_is_refused_also_in_a_batch`.
