# Budgets of the RPC server

## Problem

A read reserved its segments only until the method returned. Its 16.8 MB of JSON then waited in
`jsonrpsee`'s queue, uncounted, and each connection could have 32 such responses.

## Options

- **A queue of one message** bounds the memory, but `jsonrpsee` uses the same number for a connection's
  concurrent calls, so one `submitAndWait` would block all others. Not built.
- **`jsonrpsee`'s completion notice** fires when a response enters the queue, not when it is sent.
- **Counting at the socket** was chosen. The middleware keeps a call's reservations with its response's
  length, and the socket releases them as it flushes that many bytes. It works for HTTP too.

A read beyond its client's share waits, so pipelining still works. Requests, submissions and reads have
separate budgets, so that slow readers cannot refuse a submission. A unit test found that a host could get
a new share by reconnecting while its submissions ran; a reservation now keeps the account alive.

## Measurement

Eight WebSocket clients each request 16 full reads, one per second, and receive at 1 MB/s for 20 s.
The figure is the validator's peak resident memory in three alternating runs: a devnet of 18, development
builds, one 32-core host at load average 30 to 41.

| | Peak in MiB | Received in MB |
|---|---|---|
| Before | 2,104; 2,126; 2,139 | 142; 142; 139 |
| After | 309; 262; 234 | 135; 153; 134 |

## Limits

The port has no authentication, so a local client gets one share per connection. Fifteen stalled
connections can refuse others' large reads for 120 s. A request is charged once it is complete; until then
each of the 32 sessions can hold 20 MiB.
