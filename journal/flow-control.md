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

## What remains

- At 1 Mbit/s, a trace shows three causes of waste. A new group gets three copies, since its paths have no rate yet. Guarantors count in steps of 64 KiB, so shared uploads look stalled, and failed probes move the chain. The replaced package's uploads then continue beside the new one's. Aborting those is the next thing to try.
- Concurrent single submissions on one client have no window.
- If the link collapses while two parts of a file are in flight, both continue and may time out. The repeated command then sends one at a time.
- A part that needs longer than its signing window alone still fails, because the part length is fixed before any rate is known.
- Each package still cancels its first slow upload after about 0.5 s, to learn whether another guarantor is faster.
- After a second without deliveries, a burst of large blocks needs a few round trips to open the window.
