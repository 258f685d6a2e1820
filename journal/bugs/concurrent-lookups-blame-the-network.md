# Thousands of concurrent lookups failed on a healthy network

An independent tester of the builder's tools found it (D14), with `reads/test_concurrent_lookups_blame_the_network.py`: 71 to 87% of 10,000 lookups said "check the connection to the network".

**Cause.** A validator accepts 64 streams of one client, so the other requests waited in the client, and their timeout of 5 s included that wait. Checks of certification, fresh receipts, denials and descriptions have the same kind of timeout.

**Fix.** All five take a permit from one queue (`recovery/src/request_queue.rs`), and their timeouts start after that. It admits 32 operations, or fewer if those would send over 8,192 requests. Validators do not use it.

| Option | Verdict |
|---|---|
| One permit for a whole lookup | An unknown key mostly sleeps for 900 ms, so strangers could occupy the shared client of JSON-RPC. Each poll takes its own permit instead. |
| Hold the permit until the operation ends | In an outage, 320 lookups would fail in ten rounds of 5 s. So it is released after 1 s in which no operation has had a reply. |
| Repeat a failed lookup alone, as `ReadRetries` does | The first attempts still collapse, and an outage takes one timeout for each call. |

**Tests.** `thousands_of_concurrent_lookups_succeed_on_a_slow_link` in the simulation fails without the fix. `concurrent_lookups_wait_out_an_outage_together` guards the release.

**Cost.** With 1,023 validators, a client runs eight lookups by package hash at a time. In an outage, each 32 queued operations wait another second.
