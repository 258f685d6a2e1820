# Sixteen stalled uploads still block every JSON-RPC call

- **Kind:** denial of service, low: the port is on loopback by default. A variant of `known/rpc_incomplete_requests`, which needed 32 connections.
- **Promise:** stalled uploads do not block other calls (journal/bug-rpc-incomplete-requests.md).
- **Trigger:** 16 loopback connections each send 16 MiB of a longer body, and then one byte every 10 s.

**Got:** every call, even `syncState`, gets -32009 for the 60 s of the run. By the code, that lasts until the request timeout of 150 s.

**Cause:** incomplete bodies (crates/rpc/src/limits/body.rs) can take the whole budget from which `Admission` (call.rs) reserves even a call of 50 bytes. Any byte restarts the idle timeout, and nothing is evicted.

**Elsewhere (read only):** `EVICTION_TIMEOUT` (socket.rs) is also restarted by any byte. The gateway's puts hold their permits while their bodies stall.
