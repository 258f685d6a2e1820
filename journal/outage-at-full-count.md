# The outage of a third of 1,023 validators

## Problem
`outage.toml` failed on 32 cores, with 340 validators down and after their restart. Temporary counters of streams, datagrams and
waiting times by slot showed the causes. "4 VMs" have 8 cores each, and some were 20% slower than others. They are tighter than one host,
because their tunnels and loop devices take a tenth of the CPU time. **Every figure is from one run**, and changes went in in groups,
so few have a gain of their own.

## Causes and changes
| Cause | Evidence | Change |
|---|---|---|
| After the crash, every monitor pinged every validator, and quinn retransmitted to each dead one | 1.25 million datagrams per slot on 4 VMs, against 0.27 before the crash; 0.41 afterwards | 16 pings per heartbeat at 1,023, 8 probes per 750 ms, and no quinn timers for an unreachable peer |
| A dial gave up its permit after 25 ms, so contended hosts ran all handshakes at once and retransmitted them | Up to 1.9 million datagrams per slot after the restart; 0.8 afterwards | The permit lasts longer when timers are late |
| A relay answered a row in 3 messages, and in more under load. Each woke three guarantors. | `strace`; 0.27 million datagrams per healthy slot, and 0.22 afterwards | It waits for three quarters of the row, and guarantors forward less often |
| Rows with dead members were repeated through second relays, also when they were only late | 560 records stored per validator and slot, of 340 | A served row is repeated later. Charging its retry twice under load gained nothing, could exceed the whole budget, and was removed. |
| Late shards made every validator copy their guarantees as well | 540 to 680 records per slot | `recent` looks up to three slots back under load |
| Late replies made importers hedge | 20 shard requests and up to 48 survey requests per validator and slot | Hedges wait for 20 queueing delays longer |
| Commits took a second on the saturated host, against 7 ms, while timers were 5 ms late | Commit times | Slow commits pace background work and the backlog, and batches of up to 256 KiB are prefilled |

The prefill rests on reasoning alone: a test with 640 threads on unsaturated CPUs showed no difference, and commits still took a second afterwards.

## CPU time and memory of `full-count.toml`
- The testbed opened 140 files in `/proc` per validator and slot to measure it, which was counted as the validator's time. It now keeps them open.
- Scans of all peers missed the cache at each connection, for up to 4 CPU-seconds per slot. The peer table now has the round-trip time.
- A relay no longer decodes and encodes the shards that it forwards.
- A relay forwards 14 times per slot instead of 20. That saves about 0.8 CPU-seconds each, and raises a light package's median from about 260 to 380 ms.
- `malloc_trim` runs every eight slots in the runs below and every four since, which is not measured. Also, prefaulting covers one package of the cache instead of four.

## Runs
One host has 32 cores without AVX-512. The restart is in slot 26, and slots 34 to 43 need 99%.

| State | Hardware | `outage`: light packages in slots 10-18; 34-43 | First slot with all | `full-count`: CPU-s per slot; MB |
|---|---|---|---|---|
| Before | One host | 79%; 0% | | |
| Before | 4 VMs | 90%; 0% | None | |
| Without the slow-commit changes, 18 batches per slot | One host | 100%; 71% | 38 | 100.4, as a fresh machine's first run; 83.6 |
| With them, 14 batches, one in flight | One host | 100%; 81% | 36 | 90.3; 81.2 |
| The same | 8 VMs | 100%; 100%: passes | 30 | 108.7; 73.7: passes |
| Two in flight, costlier relayed retries, fewer old packages, less prefaulting | One host, whose CPUs waited 188 and 133 s for their host, not 12 and 6 | 100%; 74% | 37 | 97.0; 80.2 |

So **both scenarios still fail on one host**: `outage` recovers two to three slots late, and `full-count` exceeded 80 MB. The last row's changes show no gain in recovery.

## What failed
- **Relays that take turns** ("Experiment: let four relays of a row take turns"). A relay needs 360 ms of CPU time per slot and an assurer 90. On saturated
  VMs it got 230, its socket buffer of 8 MB was full, and a quorum took 15 s. With four relays the buffers were half full, but all four were
  active at once, so members got 20 to 25 batches per slot where one slowed relay sends 6. With 340 down, 94% were inside the slot instead of 100%.
- **One batch in flight per member.** A member with a round trip of 1.8 s then lost its assurances to the timeout.
- **A tmpfs** did not help on 4 VMs, so the disk was not their limit. On one host it probably is.

## Wrong guesses
- The audit of a bare quorum. It adds 300,000 signature checks per slot, about 5 CPU-seconds.
- Seals. The restarted validators read them only after the overload has ended.

## What remains
- The restart's 290,000 handshakes and 350,000 time requests take four to five slots of the whole host.
- 4 VMs do not recover in time, and with a slow one among them `full-count.toml` fell into the same overload. Those runs precede the last three rows above.
- A validator that is saturated for good repairs six times more slowly than before.

## Against 6912f48 on one host
`1c1347c` and `6912f48` ran in turn on a steady 32-core host.

| | `6912f48` | `1c1347c` |
|---|---|---|
| `full-count`, light packages inside the slot | 0% three times (`--slots 9`) | 100% three times (32 slots) |
| Its CPU-seconds per slot | 177, 162, 164 | 91.7, 104.3, 92.0 |
| Its memory in MB, bound 80 | 81 after nine slots | 80.4, 80.9, 80.6 |
| `outage`, light packages in slots 10-18; 34-43, one run | 0%; 0%, and 253 validators exited | 100%; 69% |
| The same on a tmpfs, one run | | 100%; 100%, but 15 of 18 `heavy` |

So the disk delays the recovery on one host, where 1,023 validators share one journal. The trim every four slots did not bring memory under its bound.
Memory grows by about 15 MB between slots 9 and 32, or 2 KB per stored report, and no heap profile has been taken of that.
`one-host-at-full-count.md` continues this, and corrects the guess about the journal.
