# Whitespace in JSON-RPC calls escaped the memory limit

An independent tester of the clients found it, with `rpc/test_websocket_requests_exceed_memory_limit.py`. Three connections with 16 pending calls, each followed by 19 MiB of spaces, took 921 MiB.

**Cause.** A call was charged for its method, `id` and parameters, while `jsonrpsee` keeps the whole message and does not show its length.

**Fix.** The socket counts what it delivers. Bytes that belong to no call's fields are charged to the connection when its next call starts, and released when it has no running call. Charging them to one call fails, because a short call can overtake a long one and take its charge.

**Test.** `whitespace_of_running_calls_counts_as_request_bytes`.

**What remains.** One message per connection is uncharged, as a message in transfer always was, which is up to 640 MiB on 32 connections. A long string `id` is charged once and copied.
