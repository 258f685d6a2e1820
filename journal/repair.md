# The network repairs a package once

## Problem

Each validator rebuilt each missing shard by itself from R others, within 49,152 / V requests per slot. At 1,023 validators that restored 0.14 shards per slot while 340 arrived, and moved about 360 bytes per restored byte. Outages added up: with 105 validators, of which at most a third were ever down, 15 of 40 certified packages became unreadable. Small networks and the signers' caches hid it. `outages_do_not_add_up` fails on 7ca1b54f, with 35 of the 36 required shards.

## Options

Only the last was built. The figures of the others are on paper.

| Option | Bytes per restored byte | Verdict |
|---|---|---|
| Raise the request budget | R | An hour's outage of a third moves 1.8 PB. |
| Hinted handoff: guarantors keep undelivered shards on disk | 1 | It covers no lost disk, damaged shard or guarantor that is itself down, so rebuilding is needed anyway. With a third down, each guarantor writes 8.7 MB more per package, beside 26 MB of its own shards per slot. An hour's outage takes 21 minutes in place of 28, because the recipient's `repair_mbit` dominates. That does not earn a second store. |
| Validators announce ranges, and repairers push unasked | 2 | A recipient cannot enforce its `repair_mbit`, and gets shards of reports that it may not take yet. |
| Recipients send open requests to one repairer, which answers all at once | 2 | Chosen |

## Decisions

- **A request carries the commitment.** The repairer needs no guarantee and no seal, so a validator that has just returned can repair, and only `custody/backlog.rs` knows the admission rules.
- **Holders are asked over CE 231,** which 7ca1b54f serves. With 12 validators, of which the 9 that stayed up ran that release, the other 3 regained their shards at 2.45 bytes per byte.
- **Groups by slot and core,** not by hash. Small packages then share their R streams.
- **A quiet period of 5 ms per validator** lets one decoding serve validators that return at different times. A cache of rebuilt packages was not built: it would flatter small tests, as the signers' caches did.
- **Fair queueing, not strictly fewest holders first.** Otherwise 340 liars starve any smaller set of correct validators.
- **Handover is the first source of the same pipeline.** Two tasks would race for each shard, and the loser's source costs R times as much.

## Measurements

[The manual](../docs/performance.md#repair) has the rates. With 105 processes and a third down for 30 slots, all 105 held every sampled package 30 slots later, and none of 40 was lost by the next two outages.

## Wrong guesses

- A report whose exports do not have its segments root still re-encodes to its erasure root. The first version repaired it, and so certified a package that no reader accepts.
- Failed downloads were charged at their expected length, so a short partition left a validator in debt for many slots.
- An awaited request had a lead of 32 MB. A liar regained it at each arrival of a correct validator, which is 32 s at 8 Mbit/s. It is now one second.
- An awaited shard waited behind twelve ordinary downloads in the queue for bandwidth.

## With the ledger

All figures are single runs of release builds, on one host with 32 cores that other jobs kept at load averages of 80 to 700.

| Check | Result |
|---|---|
| `repair.toml` | Passes, in full on a disk, and to slot 44 on a tmpfs. There, all 342 were whole four slots after the return. |
| `outages_add_up.py`, and its control | Both pass. At a load average near 700 and a low priority, the fewest holders were still 71 of 105 after 30 slots: repair yields to any CPU shortage. |
| `quorum_loss_blocks_builders.py` | Passes at a raised priority. At a low one, its set-up failed once, and once 5 of 6 builders had no receipt in time. The load average was near 700 in both, and their logs were not kept. |
| Its control | Passes, after one failed set-up at that load |
| `repair_rate.py`, 105 and 342 validators | [The manual](../docs/performance.md#repair) has the rows. For small files, the subtracted restart sends two thirds and more of the bytes, so 1.7 and 1.2 are imprecise. |
| 1,023 validators | Not run. They need about 60 GB, and 45 to 73 were available beside other jobs. |

**Extrapolated.** At full load, a validator that misses an hour lacks 16 to 21 GB. With 2.01 bytes per byte, each validator's own download and its work as a repairer are limited by `repair_mbit`: 21 to 28 minutes at 100. At 52 ns per byte, 340 of them cost each of 1,023 validators 5 to 6 minutes of CPU time. An empty disk of 10.7 TB takes 9.9 days, or 3.3 at 300. No run was long enough to reach `repair_mbit`.

### A smaller model of the long outage

Handshakes and shards both grow with V². So `long-outage.toml` ran with 342 validators on 6 CPUs, a third of its rollups, and the return in slot 20. It used 16 to 19 of 36 CPU-seconds per slot before, and all of them from slot 25 on. Almost no package was inside its slot. It showed this, before the changes below:

| Observation | Cause, by reading | Change |
|---|---|---|
| 113 returned validators together copied about 30 batches of guarantees per slot, and most were unsynced 20 slots later. Without a CPU limit, one slot sufficed. | All background requests take turns, 20 queueing delays apart. A poll has 32 requests waiting and the copy has one, so it gets one turn in 33. | Polls, listings and parents together get the turns of one caller. |
| The comparison of open slots ran beside that copy, and mostly found nothing. | An old head calls the slots of the outage open. | It starts again after a backlog of certified reports. |
| CE 232 and 242 had up to 11,000 streams per slot. | The dashboard's idle survey first runs V/2 seconds after a start, and yields only to a delay of 25 ms. It is too late to affect `long-outage.toml` or `full-count.toml`. In `repair.toml`, CPU time rose from about 48 to 58 s per slot with it. | None |
| 391 of 549 rebuilt batches had at most three packages. | Late pushes leave single shards missing, and each batch costs R streams. | None |

**Neither change is measured on processes,** and the second has no test of its own. The CPUs stayed saturated after the last package, at a median queueing delay of 4 to 5 ms. So pacing by each validator's own timers lets background work fill a shared host, whose relays and leader starve first. That is the likely reason for which `long-outage.toml` fails, and it is not fixed.

## Before the ledger: open items

The first two items date from the rounds of seals. [The ledger](completeness.md) has since removed their causes, and the starvation of old packages in the review below.

- `scenarios/repair.toml` fails `holders_min` in some runs: 336, 342 and 340 of 342, the last with the fix of the unsynced listings. In that run two returned validators never requested one or two anchor slots, after two listers that called themselves synced had shown them nothing. `check_list_request` calls a range synced if `recent.end` is at most six slots old, even beyond `recent.end`. A returned validator thus vouches for the last slots of its outage before it has compared them. The logs do not name the listers, so this last step is inferred. Only the closing round, 42 slots apart on average, finds those guarantees. Proposed: for a validator, a listing is synced only if the lister has run without interruption since the end of its compared slots, or has compared the range. The testbed's count is not the cause: its scan took 0.7 s, and the wipe is 6 s later.
- With 1,023 validators on one host, 340 that restarted together restored no shard in 70 s. By the code, a guarantee older than seven slots needs a round of 683 queries 21 ms apart (14 s), a quiet period (5 s) and a commit (up to 1.5 s): about 21 s after the start. `pace_background` adds 20 queueing delays per query, which is 68 s at 5 ms. At 342 on a saturated host the first round took a median of 26 s, against about 1 s on a quieter one. Rounds that end at scattered times then extend the quiet period, up to 61 s. `long-outage.toml` has not been run with this design.
- The runs are too short to reach `repair_mbit`, so the sustained rate is shown only in the simulation.

## Review

These findings are from reading the code, and are neither tested nor fixed.

- No path to a false shard was found. Ingest verifies each against the recipient's own guarantee and index.
- Recipients request the newest first, and only a repairer orders by holders. An old package with few holders waits behind every newer missing shard, for as long as outages keep adding those.
- A liar can name a large package with a small `bundle_len`. About two thirds of the holders then read and send up to 256 KiB or more, while the repairer rejects each reply and charges about 5 KB for it.
- A false `erasure_root` puts correct holders into `failed_holders`, and costs about twice what the queue charges.
- A liar that cancels and repeats a request restarts its quiet period, so it can hold each job for all twelve periods.
- Two liars that send empty, synced listings hide recent guarantees from a validator that samples both, until its closing round.

The fix of the unsynced listings is on the branch `returning-validators`, and is not merged. With it, `read_behind_a_long_queue` failed once, which was not compared with its base.
