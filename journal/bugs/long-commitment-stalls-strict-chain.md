# A commitment above 32 KB gets 414, and stalls a strict chain

An independent tester of the connectors found it (D18). `op-node` puts the whole commitment into its URL, and retries every status but 404 and 418 (`GetInput` in `op-alt-da/daclient.go`, `Layr-Labs/optimism` at 436979fbfc).

**Cause.** hyper refuses a target above 65,534 bytes before the gateway sees it, and has no setting for that.

**Fix.** The connection removes a path's bytes beyond 65,000, in pairs, and keeps the query (`rpc/src/long_paths.rs`). The rest is still no valid commitment, so the strict rules give 418. It passes a request's head to hyper line by line, and learns each body's length from hyper, so it has no HTTP parser of its own and changes no body.

**Cost.** 1 KiB for each connection, and one call of hyper's parser for each header. A long get that follows a chunked put on the same connection still gets 414. That closes the connection, so its retry gets 418. Without the strict rules, such a commitment now gets 400 or 418, like a shorter one.

**Option not taken.** Shortening only a connection's first request is simpler, but every reused connection would give one 414.

**Tests.** `long_path_reaches_the_handler_with_its_query_and_no_body_changes`, and `gateway/test_long_commitment_stalls_strict_chain.py`.
