# A small block overtook its large parent over JSON-RPC

**Found by** an independent tester of the builder's tools. On a link of 20 Mbit/s, the descendants of a block of 5 MB failed with `UnknownRoot`, and so did every later block.

**Cause.** The server knows a package only after the last byte of its request. Until then, nothing told the child's submission that its parent was coming.

**Fix.** After `UnknownRoot`, a package that names others by hash waits in the server. It is submitted again when the submission of one of them starts or ends, which releases a whole chain at once. It also looks them up once per slot, in case another client sends them. It fails when a parent fails, when its signing window ends, or after 90 s.

| Option | Why it lost |
|---|---|
| Waiting only while a request's body is arriving | A proxy that buffers requests hides the parent completely. |
| Retrying at the guarantors | Each attempt uses the builder's admission rate, which the parent needs. |
| Waiting for a segments root too | The manual pipelines by hash, and a mistyped root should still fail within seconds, as a test requires. |

**Cost.** An import of a package hash that never appears fails after up to 90 s, and not after 3 s. Only a package with a valid authorization can wait.

**Tests.** `descendants_that_overtake_their_parent_wait_for_it` and `rpc/test_rpc_child_overtakes_large_parent.py`.
