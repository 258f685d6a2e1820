# Stalled uploads blocked every JSON-RPC call

Found by an independent tester who reproduced earlier notes, with `known/rpc_incomplete_requests`.

**How it showed.** 32 incomplete requests held all sessions for 150 s, and 690 MiB outside any budget.

**Cause.** `jsonrpsee` took a session before it read the body, which was charged only once complete.

**Fix.** The router receives the body first, charges it while it arrives, and closes the connection after 30 s without a byte.

**Test.** `stalled_body_is_charged_until_its_idle_timeout`.

**Cost.** One more copy of each request. An incomplete WebSocket message is still bounded only by the 32 sessions.
