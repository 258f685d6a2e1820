# With 16 pending calls, a WebSocket read nothing more

An independent tester of the clients found it, with `rpc/test_pending_calls_block_websocket.py`. A chain of the default depth on a dead core could neither ping nor reach its fallback core.

**Cause.** `jsonrpsee` takes one of its call permits before it reads any frame.

**Fix.** A connection may have 32 running calls, and has 33 permits, so a further call gets -32009 and pings are answered.

**Test.** `call_beyond_the_running_ones_of_a_websocket_is_refused`.
