# Concurrent reads of one Python client fail on a healthy network

- **Kind:** certified data is called unavailable, without any fault. It was a lead without a script.
- **Promise:** certified data can be rebuilt throughout retention (docs/guarantees.md). python/README.md names no limit on concurrent calls, and reports overload as `BusyError`.
- **Trigger:** `asyncio.gather` over 400 calls, as when a rollup reads a listed history. Six validators are up.

**Got:** 311 of 400 `fetch_file` calls of 1 MB raised `UnavailableError` ("no data for 15.0 s"). All 400 `find_guarantee` calls said that no validator answered. An earlier run gave the same for `find_guarantee`, and 70 failures of 150 reads of 2 MB. At 16 calls at a time, all succeed in under half the time.

**Cause:** the client does not bound its concurrency, and its timeouts include local queueing. `receive_message` in python/src/coreguard/transport.py counts silence while a stream waits for one of the 64 that a validator grants, and `run_hedged` then adds requests. `poll_validators` in peers.py has a semaphore per call, so each `find_guarantee` dials every validator at once, and the handshakes exceed their 2 s.
