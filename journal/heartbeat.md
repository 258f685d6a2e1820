# Finding dead validators on an idle network

Idle connections send nothing, so a dead peer counted as connected until a periodic request happened to
choose it, and `/ready` stayed 200 without a quorum.

- **Keep-alives on every connection** would cost 511 pings per validator and slot at full count. Not built.
- **Pinging from `/ready`** would make the request wait over a second, and leave the metrics stale. Not built.
- **Sampling** was chosen. A lost quorum means that a third of the validators are dead, so four pings per
  second soon hit one at any size, and each loss triggers 32 more.

The policy is in the RPC monitor and not in the transport. Only monitoring needs it, and it must pause under
overload, where late acknowledgements would otherwise trigger ever more pings.

The table has the time from killing 7 of 18 idle validators until each survivor's `/ready` named the lost
quorum, over three alternating runs: development builds, one 32-core host at load average 30 to 41.

| | Fastest | Slowest |
|---|---|---|
| Before | 28 s | Over 50 s, for 18 of 33 |
| After | 2.5 s | 3.7 s |

The first version of the test passed without any pings, because the requests that follow a start revealed
the dead validators. It now waits for those to end.
