# Flow control of uploads

## The problem

A chain issued all 16 of its blocks at once, and a file two parts, whatever the link carried. On a slow uplink they shared it, so each looked slow or silent. The failover then cancelled it or added a copy for another guarantor, which slowed the others further. Uploads outlasted their anchors and their timeouts together, and began again from the first byte. See `bugs/slow-uplink-collapses-uploads.md`.

## The design

`TransferWindow` in `coreguard-runtime` knows only lengths and times, so downloads can use it too. Refills and snapshots do not yet.

| Rule | Reason |
|---|---|
| A transfer is admitted if its remaining bytes and those of all older ones fit the window. The oldest always is. | Newer transfers never count against an older one, so the oldest finishes first, also when it starts again. |
| The window is twice the bytes delivered in the last second, and at least 128 KiB. | It grows in each round trip until the link is full, and all that it admits arrives in about 2 s. That is the failover's limit for a slow upload with 6 s slots. |
| A transfer that is no longer admitted starts no further attempt. | The rate may fall after its admission. |
| An upload is neither late nor slow while an older one advances. No probe counts while an upload is advancing. | The client's own queue is no evidence against a validator. |
| A timeout starts again when an older transfer advances or ends. | It measures silence. Older transfers are finite, so it stays bounded, and a transfer's own claimed progress does not extend it. |
| Work is signed only after its admission. | Its anchor does not age in the queue. |

The delivered bytes are the guarantors' `Progress` counts. A liar can open the window for about a second, or hold it until the failover replaces that lead. Each chain and each file has its own window.

## Figures

In the simulation, 12 validators have a round trip of 100 ms, and a block is offered every 500 ms. The uplink is slow for 100 s. `print_throughputs` gives each row; the ranges are over the one to three seeds that were run.

| Block, uplink | Before | Share of the link confirmed | Packages per block | Recovery afterwards |
|---|---|---|---|---|
| 375 KB, 2 Mbit/s | The chain stops with a timeout | 82 to 84% | 1.02 | 4.1 to 4.3 s |
| 375 KB, 5 Mbit/s | Not run | 81% | 1.00 | 3.5 s |
| 1 MB, 10 Mbit/s | Not run | 81% | 1.01 | 3.4 s |
| 100 KB, 1 Mbit/s | Not run | 63 to 65% | 1.08 | 3.0 to 3.5 s |
| 1 MB, 1 Mbit/s | The chain stops with a timeout | 24 to 40% | 1.07 to 1.18 | 5.5 to 6.6 s |

With real processes on one overloaded host and the dev profile, the tester's chain confirmed 51 of the 66 blocks that its link carries, where it had confirmed 9 to 21. The tester's file now gets its receipt.

On a fast link, a block that arrives before the next is due never waits. The simulation's latency bounds for chains, with crashes and rotations in three regions, pass unchanged. Nothing was measured at full size, so the effect on builders that lack CPU time is unknown.

## Options

One was built: remember for 5 s that a transfer was slow, and meanwhile send only to a lead and ignore failed probes. It left the last row at 40% and raised the fourth to 69%, in one seed, so it was dropped. The others were not built, and their reasons are from reading and calculation.

| Option | Why it lost |
|---|---|
| One upload at a time | Each block waits a round trip for its parent's delivery, so distant guarantors bound the rate of a fast link. |
| The transport's rate estimate | It starts at `link_mbit` for each new path, so it is wrong after every rotation. |
| Delivered bytes per busy time | It keeps the window across idle periods, but remembers a fast link for about a hundred blocks, and so admits four or five after a dip, not two. |
| One window for the whole client | A gateway's or JSON-RPC server's unrelated packages would wait behind one faulty group. |
| Cancelling admitted uploads when the rate falls | It discards their bytes, and their anchors age meanwhile. |

## Congestion

The rules above left a chain 40% of a link that has a tenth of its rate. Traces in the simulation showed four causes, each a decision from a delay that the builder's own queue had made.

| Cause | Rule |
|---|---|
| Each package started without knowledge of the link: three copies for a new group, a second guarantor after 750 ms, and a cancelled first upload. | The link is *congested* once every delivery for 2 s has left more than the window waiting. A package then goes only to a lead, may pause for 4 s, and is too slow only below half of the link's rate. |
| Between two uploads, failed probes moved the chain. The replaced uploads continued, uncounted, so the link looked idle and the chain moved again. | No probe counts within 4 s of a delivery that left a backlog. A replaced or blocked package ends its uploads that are older than 750 ms. |
| Consecutive blocks had different leads, so children overtook their parents and were refused as `UnknownRoot`. | On a congested link, the lead is the healthy guarantor with the lowest index. One connection sends in order. |
| The link idled while the end of an upload was reported. | The next transfer starts when a third of the window is left. |

A chain whose link keeps up has no backlog, so only the last rule and the end of replaced uploads apply to it. **The cost:** on a congested link, a dead lead or group is noticed after 4 s, and not after about 1 s.

`print_backlog_throughputs` has these cases. The builder is limited for 100 s, and then has 1.5 times its rate for 30 s. A builder that is short of CPU time has a link of its rate, and its socket stops for a part of every second. Cells are the share of the capacity that was confirmed while limited and while draining, and the packages per block, for seed 1. The middle column had the first rule, the last, and no probes during congestion.

| Chain of 10 Mbit/s | Before | Intermediate | Now |
|---|---|---|---|
| A tenth of the uplink | 40%, 68%, 1.08 | 75%, 68%, 1.02 | 80%, 86%, 1.02 |
| Three tenths | 72%, 84%, 1.01 | 85%, 69%, 1.00 | 85%, 89%, 1.00 |
| Nine tenths | 74%, 88%, 1.07 | 74%, 72%, 1.01 | 88%, 91%, 1.00 |
| A tenth, at 20 Mbit/s | 60%, 71%, 1.01 | 85%, 76%, 1.00 | 85%, 88%, 1.00 |
| A tenth of the CPU time | 20%, 74%, 1.06 | 75%, 78%, 1.01 | **70%**, 88%, 1.01 |
| Three tenths | 72%, 73%, 1.01 | 87%, 77%, 1.01 | 93%, 91%, 1.00 |
| Nine tenths | 81%, 76%, 1.03 | 88%, 76%, 1.00 | 93%, 90%, 1.01 |

Seeds 2 and 3 of the first row gave **75%** and 80%. There one block is 5% of the total. Blocks of 1 MB at 1 Mbit/s went from 40% to 72%: the first block after the dip takes 21 s, and each later one 9.1 s.

| File of four parts, 30 Mbit/s | Uplink, before | Now | CPU time, before | Now |
|---|---|---|---|---|
| A tenth | 86%, 1.25 | 92%, 1.00 | Timeout | **Timeout** |
| A third | 73%, 1.25 | 89%, 1.00 | 76%, 1.50 | 92%, **1.25** |
| Nine tenths | 61%, 1.00 | 82%, 1.00 | 64%, 1.25 | 86%, 1.00 |

**Wrong guesses.** Sending only to a lead made the drain worse, until consecutive blocks got the same one. Declaring congestion after 400 ms lowered the first row from 75% to 60%, in one seed.

## What remains

- A sudden dip to 1 Mbit/s costs 10 to 15 s, because two blocks have left as three copies each before anything is measured. That is most of what the first and the fifth row lack.
- A file fails if its builder runs for a tenth of each second. A part then needs 34 s of a signing window of 36. The failure was not traced.
- Concurrent single submissions on one client have no window.
- If the link collapses while two parts of a file are in flight, both continue and may time out. The repeated command then sends one at a time.
- A part that needs longer than its signing window alone still fails, because the part length is fixed before any rate is known.
- Until the link counts as congested, each package cancels its first slow upload after about 0.5 s, to learn whether another guarantor is faster.
- After a second without deliveries, a burst of large blocks needs a few round trips to open the window.
