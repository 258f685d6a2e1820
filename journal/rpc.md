# The HTTP port

All times are from one shared 32-core host, with a devnet of 24 validators, by
`crates/rpc/examples/latency.rs`: medians and ranges of 9 alternating runs.

## RPC goes through the client

A validator guarantees one core, but a caller should not have to find it. The server therefore holds a
`coreguard_client::Client`, created on first use, and is an ordinary builder to every validator,
its own included. The cost is one more copy of a package over QUIC, and connections of its own for
reads. The alternative, the node's endpoint, would need a second failover, a special case for
dialing itself, and would give RPC callers a validator's priority. It was not built.

The server has its own executor, because decoding a 12 MB package blocks a thread for tens of
milliseconds and a validator may have only one. Idle, its two threads had no wake-up in 6 s
(`/proc/PID/task/*/schedstat`). Recording 60 packages took them 7.5 ms of CPU time.

## The worst gap was the CLI's, not RPC's

I expected Base64 and JSON to be the worst gap. The first series, at load average 121 to 166:

| Interface | 1 KB | 12 MB |
|---|---|---|
| Rust | 19 ms (11–34) | 269 ms (183–516) |
| CLI | 42 ms (27–58) | 453 ms (347–518) |
| RPC | 16 ms (12–29) | 401 ms (286–559) |

A new client starts at 500 Mbit/s, at which 12 MB take 192 ms. The Rust and RPC clients had raised
their rates in earlier rounds; the CLI is a new process each time. A client of a network that is
entirely on loopback now starts at 10,000 Mbit/s, and `submit --link-mbit` sets the rate elsewhere.
One binary, alternating the flag, at load average 31 to 35:

| `--link-mbit` | CLI, 12 MB |
|---|---|
| 500 | 319 ms (307–349) |
| 10000 | 190 ms (168–202) |

This gains nothing on a link of 500 Mbit/s, and on a faster one only with the flag. The RPC server's
client has no such setting: off loopback it starts at 500 Mbit/s and adapts.

What remains is RPC's 80 ms over the CLI (`runs-up-to-6912f48.md`). A second series for 12 MB gave the same gap:
Rust 245 ms (141–437), CLI 289 ms (180–468), RPC 369 ms (257–565). A 16 MB request that is refused right
after decoding takes 68 ms (50–96, 7 runs with `curl`). `jsonrpsee` buffers the whole body and scans
it twice, so nothing overlaps with the upload. Streaming would need a JSON-RPC parser of our own; it
was not tried.

## The default port

A fixed default would collide on a host with several validators. The default is the number of the
validator's UDP port, which is already unique for one IP address.

## What counts as late

A validator that is not a guarantor knows only when it stored the guarantee, and the anchor slot. So
a package is late if it is stored after its anchor slot, even if its builder sent it in the slot's last
milliseconds: 2 of the first series' 60 packages, which were sent at arbitrary times, counted as late.
A guarantor's page shows that wait as a stage of its own.
