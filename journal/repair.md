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

- `scenarios/repair.toml` fails one bound, in one run on an idle host: the fewest holders 20 slots after the return were 336 of 342. All 60 reads succeeded, and every new package was inside its slot. The cause is not known. At 105 validators, 12 shards were once missing just after all had called themselves whole, so the late discovery of guarantees is the first suspect: closing rounds are 42 slots apart at 342.
- With 1,023 validators on one host, 340 that restarted together restored no shard in 70 s. The host averaged 25 of 32 cores over that run. The quiet periods can add up to 61 s at that size, and repair yields to the queueing delay, but which of these or the guarantees' sync delayed it was not measured. `long-outage.toml` has not been run with this design.
- The runs are too short to reach `repair_mbit`, so the sustained rate is shown only in the simulation.
- **A probable cause of the miss in `repair.toml`.** `compare_listings` in `custody/recent.rs` ends after six listings of unsynced peers. Validators that return together have nothing to list, so they answer each other first, and then call themselves synced while they lack the outage's packages. An untested change awaits the comparisons in progress and raises that count to 16. It is on the branch `returning-validators`, with a test.
