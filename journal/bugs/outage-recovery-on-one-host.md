# One host no longer recovers from an outage (open)

The project's own benchmark of `scenarios/outage.toml` showed it, on an otherwise idle host of 32 CPUs, with e29aff99 built without LTO.

| Run | The host's CPUs waited, s | Light packages inside their slot, 8 to 17 slots after the return | Failed checks of restarts, of 680 |
|---|---|---|---|
| 1 | 23 | One validator was not ready after 81 s, so it did not start. | |
| 2 | 18 | 1.6% | 88 |
| 3 | 1,356 | 0% | 188 |

No numbered invariant failed. On other hosts, and at least partly with LTO, e94e9b63 passed three runs of six, and 8d0d79b8 one of three. So **this is probably a regression,** although no run had both on one host.

**Suspects,** none tested: the repair's [minimum share](../repair-under-load.md), which 1,023 validators take at once from a thirty-second of a CPU each; the wider polls of [restarted validators](restart-polls-are-slow.md), which have shown no gain; and the faster probes of [stalled downloads](read-misses-last-holders.md). [`repair-busy`](../repair-on-32-machines.md) points the same way.

The minimum share stays, because without it outages add up to a loss of data.

**Test.** The scenario is an expected failure.
