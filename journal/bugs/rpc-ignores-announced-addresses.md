# RPC failed after all validators had moved

An independent tester of the connectors found it, with `rpc/test_rpc_ignores_announced_addresses.py`. Every validator was ready and connected, and every RPC read and submission failed.

**Cause.** The RPC server's client had only the node's schedule, and asked for announcements only at the schedule's addresses.

**Fix.** The server's own validator, at its listening address, is that client's bootstrap peer. It has the announcements, and follows the configured `bootstrap_peers` itself.

**Test.** `server_works_after_all_validators_have_moved`.

**Cost.** The first call after a move waits 300 ms for the old addresses, as in any client.
