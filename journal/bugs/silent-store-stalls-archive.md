# A request to a store or an L1 node can wait for minutes in silence

A review of all such requests found these, and an independent tester of the clients showed the first, the third and the dead connection below.

| Request | Before | Now |
|---|---|---|
| A put to S3 that gets no response, or an error body that stalls | 10 minutes | 30 s after the socket has the body, plus 1 s for each 64 KiB of it, up to 4 MiB |
| A put to a directory, or the read of a file's bytes, as on a stalled NFS mount | No limit | 30 s, plus 1 s for each 64 KiB |
| The gateway's request for an L1 block | 60 s, outside `--timeout-secs` | 30 s, within the get's timeout and `--max-gets` |
| The feeder's requests | 60 s | 30 s |

**Why not 30 s for a whole put.** Concurrent puts on a slow uplink would all time out and start again. `object_store` 0.14.3 reports no progress of an upload, but the HTTP client drops the body once it has written it, which `Bytes::from_owner` shows. Before that, `reqwest` 0.13 ends a stalled upload by `TCP_USER_TIMEOUT`, which it sets to 30 s. The allowance is for the bytes in the socket's buffer.

**A dead connection to the L1.** With HTTP/2, `jsonrpsee`'s timeout resets only the request's stream, so every later request used the same dead connection for about 15 minutes. A request that times out or is cancelled now discards the client (`evm/src/transport.rs`). Only handling the timeout would miss a gateway whose `--timeout-secs` is shorter. The S3 client uses only HTTP/1.1.

**Cost.** A cancelled request to the L1 costs new connections. A proxy that accepts a body at once and forwards it at under 64 KiB/s can fail a large put. A thread that is blocked on a mount stays blocked, and opening a directory on one still waits.

**Tests.** `timeout_of_a_put_starts_after_its_upload`, `stalled_put_to_a_directory_fails`, `silent_l1_node_fails_a_get_at_its_timeout` and `no_connection_is_reused_after_a_request_without_a_result`. The reproductions are `archive/test_unanswered_put_stalls_archive.py`, `gateway/test_silent_l1_node_ignores_gateway_timeout.py` and `gateway/test_dead_l1_connection_is_reused.py`.
