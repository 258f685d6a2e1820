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

## Open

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
