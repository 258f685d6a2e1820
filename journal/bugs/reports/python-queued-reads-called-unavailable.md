# Python fails concurrent reads that need over 15 s together

- **Kind:** certified data is called unavailable, without any fault. Unlike `python_concurrent_reads_fail`, it takes few calls, so a limit of 16 would not fix it.
- **Promise:** certified data can be rebuilt throughout retention (docs/guarantees.md).
- **Trigger:** one client with a downlink of 30 Mbit/s calls `fetch_file` for twelve packages of 12 MB at once.

**Got:** in 2 of 2 runs, 6 of 12 calls raised `UnavailableError` ("no data for 15.0 s"). One after the other, all succeed in 52 s. A gateway served ten such reads at once. Of eight reads of 4 MB at 10 Mbit/s, 2 failed, and 3 with `from_shards`.

**Cause:** `Stream.receive_message` in python/src/coreguard/transport.py measures silence per stream, although the link is busy with the client's other replies. A waiting read fails at each signer after 2 s, and at each holder after 15 s. `collect_shards` asks each holder once.
