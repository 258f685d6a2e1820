# A read with exactly R holders is slow to find the last ones

The project's own runs of `repair-full-count` on 32 machines showed it. With e94e9b63, 6 of 60 reads ended with 340 or 341 of 342 shards. With af91460f all succeeded, but *small* packages took up to 13 s and 12 MB at most 6 s. That the two causes below explain those runs is an inference: they come from the code and from tests.

**Causes.**

1. `Hedge` keeps requests open in proportion to its deficit, so about four for the last shard. A slow holder ranks last, and a failed one is asked again last, behind hundreds of validators that lack the data.
2. A holder that loses a datagram counts as unreachable, and the transport then only probes it, in turn with all dead peers. At 8 probes per 750 ms, a turn among 681 takes 64 s.

**Fix.**

1. Every two consecutive failures open one more request, so a run of peers without the data takes a logarithmic number of round trips.
2. A download that has had no usable reply for 750 ms, or longer under load, raises the endpoint's next round of probes from 8 to 128. The limit is the same for any number of downloads.

**Tests.** `crates/recovery/tests/it/last_holders.rs`, with 1,023 validators in virtual time.

| Case | Before | After |
|---|---|---|
| The last holder ranks behind 681 that deny after 300 ms | 9.0 s | 0.7 s, and 1.2 s with a measured downlink |
| 681 are dead, and four holders are cut off for 2 s | 10.2 s | 5.8 s |
| The same for 12 s | Not reached, since the test had failed | 13.8 s |

In the next run on 32 machines, the slowest of the 60 reads took 3.6 s. Repair had by then restored most shards, so those reads had more than R holders, and the run does not isolate this fix.

**Cost.** While a download is stalled, its endpoint sends up to 170 probes per second instead of 11.

**Options that were dropped.** Ranking peers by their earlier denials would ask known holders first, but near peers often deny a package that is only moments old, and would then be avoided for imports. A probe for each request to an unreachable peer has no bound under overload.
