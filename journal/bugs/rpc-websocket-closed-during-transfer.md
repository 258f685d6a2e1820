# A WebSocket was closed as idle during a transfer

Found by an independent tester of the connectors, with `connectors/rpc_websocket_closed_during_transfer`.

**How it showed.** At 1.6 Mbit/s, an upload was closed after 60 s, and a download ended its subscriptions.

**Cause.** `jsonrpsee` counts only a complete message or a pong as activity, and its default limit is 40 s.

**Fix.** The limit is the 120 s that a message may take, plus a ping interval on either side.

**Test.** `websocket_stays_open_during_a_slow_upload`. It takes 62 s, because `jsonrpsee` reads the real clock.

**Cost.** A dead WebSocket holds its session for about 3 minutes instead of one.
