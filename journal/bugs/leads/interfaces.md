# Leads in the connectors and the limits of the public ports

All runs used unchanged processes of about commit edbcb23, with six validators. What reproduced is in `checks/system/` (`test_gateway_retry_after_timeout_signs_second_package`, `test_rpc_refusal_is_broken_pipe`, `test_rpc_stalled_bodies_block_all_calls`, `test_signals_ignored_while_printing_result`, `test_slow_bundle_read_called_unavailable`, `test_slow_readers_evict_each_other`).

## What held

| Lead | What was tried | Result |
|---|---|---|
| `verify --bundle` misses a byte | 281 flips, truncations and extensions of a bundle with imports by root and by package | All refused |
| Slow builders evict each other | Five 12.6 MB uploads at 5 Mbit/s each on one core, with `package_memory_mib` of 128, 256 and 1,024 | All certified. At 128 they took up to 53 s and 49 attempts, against 44 s and 16 at 5c6e8ca. |
| The new budgets refuse a gateway | 16 puts of 12 MB and 64 concurrent gets, with `package_memory_mib = 64` | All 200 and byte-exact |
| Submissions that keep their permits hide an outage | Six inputs retried with `--max-puts 4` while three validators were down | 503 within 5 s, and 200 within a second of their return |
| A failed RPC submission hides a package | A certified package sent to the wrong core, and an anchor 15 slots ahead | Both `available` |
| RPC statuses with paused validators | One to three paused | No wrong status, but up to 10 s for one |
| `network authority --records` overwrites a file | Keys, `network.json`, the desired state | Unchanged. The error advises moving the "damaged" file away. |
| Concurrent streamed reads on a slow link | 28 of `fetch file` on 38 Mbit/s | All succeeded |

## Seen, without a script

- 30 bundle reads that share 30 Mbit/s took 196 s for a transfer of 100 s. Hedging probably doubles the bytes.
- The gateway says "0 validators answered" with three of six up.

## Only read

- Evicted uploads, replies to validators, and streamed replies with over 200 readers follow the rule of `slow_readers_evict_each_other`.
- A gateway's retry needs a second permit before it joins its own submission, so it gets 429 at `--max-puts`.
- `identify_protected_file` does not protect a key file that the user may replace but not read. This is fixed: see `dropped-errors.md`.
- `--journal` accepts, overwrites and then deletes an existing file of zero bytes or of zeros. See `bugs/journal-overwrites-zeros.md`.
- Repeated packages of strangers share one lookup lock and one rate with a builder's own resubmissions.

Not tried: cancelled, incomplete or hand-built QUIC streams (the changes were read, and no panic or leak was found), WebSocket limits, a queue of many slow readers that reconnect, and `verify` after replacements or a key rotation.
