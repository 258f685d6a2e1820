# The RPC port's 413 and 403 reached the client as a broken pipe

Found by an independent tester of the interfaces, with `rpc/test_rpc_refusal_is_broken_pipe.py`.

**How it showed.** A client that writes its whole body before it reads got `BrokenPipeError` instead of the refusal.

**Cause.** The port closed the socket with unread data, which resets the connection. Only the gateway read the rest first.

**Fix.** Both ports call `discard_input` after an HTTP connection ends, so it covers every refusal and chunked bodies.

**Test.** `refusal_reaches_a_client_that_writes_its_whole_body_first`.

**Cost.** A closed connection keeps its place among the 64 until its client closes it, for at most 30 s, as an idle one does.
