# The RPC port's 413 and 403 reach the client as a broken pipe

- **Kind:** broken promise, low. The mistake of `known/gateway_broken_pipe`, on the other HTTP port.
- **Promise:** RPC-8 and RPC-10: a request above 20 MiB and an unlisted `Host` are refused.
- **Trigger:** a client that writes its body before it reads, such as Python's `http.client`, posts 21 MiB, or a full-size submission through a name that is not in `allowed_hosts`.

**Got:** `BrokenPipeError` in every run, which looks like a crashed validator. The refusal's text is lost.

**Cause:** `receive_body` (crates/rpc/src/limits/body.rs) returns without reading if `Content-Length` is too large, and `Router::route` (routes.rs) answers 403 before it. The socket is then closed with unread data. `discard_input` exists only in crates/cli/src/http.rs.

**Elsewhere (read only):** a chunked body is read only up to 20 MiB.
