# JSON-RPC calls got no response, or lost their result

An independent tester of the clients listed these after 0.4.0, seen once or by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A batch with over 20 MiB of responses got one error with `id: null`, and lost an earlier receipt. | `jsonrpsee` discards the whole batch. | The server runs the batch itself (`limits/batch.rs`). Only a result that does not fit is replaced, by -32008. |
| A refused batch got `id: null`, and one above the call rate was never admitted. | It was admitted and refused as a whole. | Each call is charged to the rate when it runs, and a refusal is sent for each ID. |
| Two slow calls in one HTTP batch closed the connection without a response. A slow read could do so alone. | The request's timeout of 150 s dropped the whole handler. | The deadline applies to each call, which gets -32009. |

**Not changed.** A subscription in a batch is answered twice. `jsonrpsee` sends the first response itself, and it must precede the items. A caller may rely on either, and nothing is lost, so docs/rpc.md states it. Calls still run in sequence, because 16 concurrent reads would exceed the batch's memory reservation.

**Tests.** `oversized_batch_loses_only_the_result_that_does_not_fit` and `batch_over_the_call_rate_runs_its_first_call_and_answers_every_id` in `crates/rpc/tests`, and the unit test `batch_that_reaches_its_deadline_keeps_the_earlier_results`.

**Cost.** A batch can now run in part.

## Retries that filled all submissions

Each retry of the same bytes started another submission of 90 s, with its own refine, so retries during one core's outage could take all 256. A call now joins a running submission with the same hash, core and extrinsics. The hash alone would let a caller with false extrinsics fail another's submission. A late retry gets that submission's `unknown` sooner than 90 s, and must then be sent again.

`retries_of_one_package_leave_submissions_for_another` in `crates/rpc/tests` fails without the fix.
