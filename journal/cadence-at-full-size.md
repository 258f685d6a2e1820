# The second target at full size

## Questions for the first 256 machines
One host can run three real groups of `target-cadence`, without the ledger, the crash or a real network. Only the full size can tell:

1. Where does a package's time go at 680 packages per second, through relays and without them?
2. Does the ledger keep up with 1,023 voters and 680 entries per block?
3. What do 200 crashes, a rotation and the lottery do to 340 chains at once?

1,023 validators with two CPUs each need 256 machines of 8 cores.

## Before any speed work
One run of ac1a6597 with `shard_relay = "never"`, built without LTO, with `--mtu 1452` on 256 machines. With the default setting, a relay would have held each small shard for up to 430 ms, so that run was not paid for. Four validators, their builders and the machine's tunnel share 8 CPUs. **The hypervisor withheld 20% of the median machine's CPU time, and 46% at p90.** One machine was still waiting at the time limit, so its rollup (of 340) and its validators' records are missing. Invariant 1 therefore fails for signatures of those validators, and every other invariant holds. The tables come from `coreguard-testbed phases`.

The limit counts four trips between the receipt's two signers, the quorum and the builder, two copies of the input on the builder's link, the shards on the signers' links, and refine. Imports, coding and disks count as free.

| ms from the due time, no faults (slots 2 to 7) | p50 | p90 | p99 | Last | Limit: p50; p99 |
|---|---|---|---|---|---|
| The second signer has admitted it | 102 | 224 | 3,355 | 28,423 | 42; 90 |
| It has the bundle | 134 | 442 | 4,890 | 29,298 | 56; 118 |
| It has refined | 202 | 548 | 5,089 | 29,397 | 96; 204 |
| It has signed | 212 | 578 | 5,267 | 29,421 | |
| **The builder has the receipt** | **593** | **1,306** | **13,600** | Never | **217; 355** |
| The same with 200 down (slots 7.7 to 15) | 587 | 1,017 | 10,000 | 29,661 | 258; 364 |

69% of the heavy and 91% of the light blocks were on time, and 79% and 94% with 200 down. The hypervisor took less in that later range.

| Mean ms, no faults | Fastest 90% | Slowest 1% |
|---|---|---|
| Sending or retrying, until admission | 105 | 14,110 |
| Sending the input, and waiting for the parent and imports | 45 | 2,866 |
| Computing: refine and coding | 51 | 77 |
| Waiting for a CPU | 25 | 70 |
| The signing log | 4 | 31 |
| Signatures, shards, disks and assurances | 388 | 1,276 |

In each second, a validator computed for 753 ms (executor 402, verifying and storing 216, refine 111), and its threads waited 1,114 ms for a CPU. It synced for 356 ms, and sent for 50. That is 0.9 ms of CPU time per package beside refine. The machines were 52% busy.

**Why the last were last.** 97% of the slowest 1% had their builder or signer on a machine with less than a fifth of idle time, against 38% of the fastest 90%. By the worst of a package's machines, 2% were late where the hypervisor took under a tenth, and 37% where it took over 40%. The slow machine starts a delay, but the design prolongs it:

| Cause | Evidence |
|---|---|
| One lead, and refusals for late timers | 1,721 `Overloaded` refusals of late packages, each with a delay of 1.5 s |
| A chain that is behind never catches up | 12 rollups were late for more than two thirds of the run. 59% of the slowest blocks only waited for their parent. |
| A rotation | The new group needed 700 to 1,000 ms to find the parent. |
| A crashed lead | Two silences of 950 ms before a fallback |
| Loss | 1.1% of the bytes. One rollup's uploads often took 200 ms, which is one more round trip. |
| Keeping parents | 70 requests of CE 247 per package, because all 16 holders asked each other first. One now goes to a guarantor. |

The ledger kept up, but a block took 1.5 to 2.5 s under load. The median time to finality was 5.1 s, and its p99 11 s for light blocks.

## Questions for the second 256 machines
With the direct path, datagram calls and cheaper signatures, a sample's executor needs a third of its time. A sample has no pauses of a hypervisor, no tunnels and no ledger, and those made the first run's tail.

1. What remains of that tail, and of the ledger's 2 s per block?
2. Where are packets lost, and do the pacers [lose their rate](short-bursts.md)?

## With the direct path
One run of 1d960b26 with default settings, on another 256 machines, built and run as above. It has the [direct path](direct-path.md), [direct pushes](direct-or-relayed.md) as datagram calls, cheaper signatures and packed commits. **These machines were quieter:** the hypervisor withheld 4% of the median one's CPU time, and 19% at p90. So the two runs do not show the code's gain alone. Every invariant holds.

| ms from the due time, no faults | p50 | p90 | p99 | Last | Limit: p50; p99 |
|---|---|---|---|---|---|
| The second signer has admitted it | 57 | 103 | 130 | 444 | 42; 90 |
| It has the bundle | 64 | 116 | 185 | 937 | 47; 117 |
| It has refined | 112 | 201 | 273 | 998 | 88; 203 |
| It has signed | 117 | 210 | 282 | 1,002 | |
| **The builder has the receipt** | **353** | **478** | **590** | 1,431 | **191; 352** |
| The same with 200 down | 405 | 537 | 755 | 1,646 | 257; 364 |

99.93% of both classes were on time. With 200 down, 99.96% of the light blocks were, and **98.995% of the heavy ones, which misses the bound by one block**. The p99 to finality was **5,166 ms for heavy blocks, which misses 5,000**. A block of the ledger took 1.05 s.

In each second, a validator computed for 406 ms (executor 162, verifying and storing 127, refine 102), waited 120 ms for a CPU, synced for 95 and sent for 39. That is 0.45 ms per package beside refine. The fastest 90% spent 223 of their 340 ms between the second signature and the receipt.

**Why the last were last.** With 200 down, 87% of the slowest 1% had one dead guarantor, and 85% had a signer or builder on a saturated machine. The pair then has no spare: the healthy member waited 500 to 850 ms for the other's half of the scatter. Three rollups had 72 of the 96 late blocks.

The pacers kept 499 Mbit/s, and one machine's tunnel dropped 85 of a million packets. Chains now import by root, because a parent's guarantee precedes its child, so this run does not show the gain of the change to keeping parents.

## Questions for the third 256 machines
1. Do the aggregator, the takeover from a late cosigner and the shorter listing delay remove both misses?
2. If so, what has the new path done to `target-internet` and `target-two-cpus`, against 7ca1b54f on the same machines? A sample has no slow paths between machines, which make their tail.

## With the aggregator, on busy machines
One run of d724628e, which adds the [aggregator](aggregator.md), the [takeover from a late cosigner](slow-cosigner.md) and a listing delay of 250 ms. The hypervisor withheld 15% of the median machine's CPU time, and 36% at p90, so these machines were nearly as busy as the first.

**One machine is missing, and it was the worst.** Its two builders were late from slot 0 and gave up 198 of 384 blocks, and it had not finished at the time limit. 7ca1b54f took up to 15 s on it too. Invariant 1 fails only for want of its validators' records, by the three violations that the report shows of 18. The other invariants hold.

| ms from the due time, no faults | p50 | p90 | p99 | Last | Limit: p50; p99 |
|---|---|---|---|---|---|
| The second signer has admitted it | 62 | 116 | 172 | 1,004 | 42; 90 |
| It has the bundle | 79 | 157 | 371 | 1,506 | 49; 117 |
| It has refined | 137 | 250 | 457 | 1,549 | 90; 204 |
| It has signed | 144 | 264 | 475 | 1,554 | |
| **The builder has the receipt** | **362** | **514** | **795** | 2,042 | **203; 352** |
| The same with 200 down | 396 | 551 | 886 | 4,468 | 257; 364 |

| On time | Heavy | Light | With the missing machine's blocks all late |
|---|---|---|---|
| No faults | 99.31% | 99.77% | 98.3%; 99.4% |
| 200 down | **98.55%** | 99.63% | 97.6%; 99.2% |

**The p99 to finality was 6.6 s**, and 5.7 to 6.1 s with 200 down. The shorter listing delay shows no gain: the median is 3.1 s as before, and a block took up to 3.5 s.

In each second, a validator computed for 484 ms (executor 208, verifying and storing 150, refine 107), waited 251 ms for a CPU, synced for 166 and sent for 51. The takeover made 29% of the pushes duplicates, against 2%, and the aggregator added 3.8 million datagrams per slot. For that, the slowest 1% with 200 down spent 409 ms after the second signature in place of 513, although the machines were busier. No run separates the two changes.

**Why the last were last.** 87% of the slowest 1% had their builder or signer on a saturated machine, against 7% of the fastest 90%. With 200 down it was 66% against 3%. By the worst of a package's machines, 0.3 to 0.5% were late where the hypervisor took under 40%, and 4.4% where it took more.

## Maximum packages on the same machines
`target-internet` then ran once on d724628e and once on 7ca1b54f. **My time limit ended the first during its checks**, because one host was 20 s late, and only 69 of 256 summaries exist. The table compares the same packages, in ms less refine.

| | d724628e: p50, p90, p99 | 7ca1b54f | 7ca1b54f, all packages |
|---|---|---|---|
| `data`, 558 packages | 1,489, 1,949, 2,453 | 1,537, 2,129, 2,754 | 1,559, 2,268, 3,864 |
| `imports`, 63 packages | 1,630, 1,862, 2,391 | 1,679, 2,129, 2,540 | 1,644, 2,129, 2,683 |

So the first target has neither gained nor lost clearly, and misses 1,500. The executor took 590 ms per slot against 575. `target-two-cpus` did not run.

## What stands in the way
| Obstacle | Measurement | Next |
|---|---|---|
| A pair with one starved member | 4.4% late there, and ten times fewer elsewhere | Leave such a pair sooner. A chain now waits for three slow receipts. |
| A builder on a starved machine | 198 of 384 blocks given up, and 159 of 192 in the first run | Untraced, since both hosts' summaries are lost. Reproduce it with a stalled builder: it may be a chain that cannot catch up. |
| From the second signature to the receipt | 211 ms, against a limit of about 113 | Measure the assurer's share: up to 10 ms for a commit, the sync and three hand-overs between threads. |
| Slow leaders of the ledger | Blocks of up to 3.5 s | [Calls and a shorter timeout](slow-leaders.md) |
| CPU time | 0.45 to 0.55 ms per package beside refine, against an aim of 0.12 | The profile is flat. The link emulation and the history are in it. |

The three clusters used 944 core-hours, of which half went into starting them. A host whose follower cannot keep up waits for 80 blocks, so give a run 200 s after its last slot.

## Question for the fourth 256 machines
The traces of the third run put a starved builder behind two thirds of the late heavy blocks. Since then the pacer catches up after a late wake-up, far fewer pushes are duplicates, the ledger's messages are calls, a chain leaves a group that adds no second signature, and a validator computes less. Do they remove both misses? One host cannot run 680 packages per second, and has no machines that are starved unevenly.

## The fourth run, on busier machines
One run of 6ad59b39, without LTO. The hypervisor withheld 17% of the median machine's CPU time, and 43% at p90. All 256 summaries exist, and every invariant holds. **Both misses remain.**

| | No faults | 200 down |
|---|---|---|
| On time: heavy; light | **98.0%**; 99.01% | **97.65%**; 99.38% |
| p50; p90; p99, ms | 373; 544; 1,199 | 397; 575; 1,086 |
| p99 to finality at a follower: heavy; light, ms | **8,328; 6,947** | 7,945; **13,655** |

Duplicate pushes fell from 29% to 6%. A validator computed for 455 ms per second (executor 190, verifying and storing 139, refine 107).

| CPU time withheld from the builder's machine | Blocks | Late |
|---|---|---|
| Below 20% | 34,831 | 0.27% |
| 20 to 50% | 14,017 | 1.6% |
| More | 1,330 | 21% |

Two faults made those stalls worse. A [stalled builder blamed every group](chain-submitter.md#a-builder-that-blames-every-group-for-its-own-stall), and a [follower](slow-leaders.md) waited 7 s for a dead validator or never caught up.

## Questions for the last 256 machines
1. Does the release meet `target-cadence`, with those two fixes?
2. What are its figures for `target-internet`, against 7ca1b54f on the same machines, and for `target-two-cpus`, which has never run?
3. Do the packed commits keep every assured shard through a real power loss? One host cannot drop a kernel's unsynced writes. That needs only 25 of the machines, so the others are given back first.

## The release's run
One run of 53d4f54d with LTO. [The manual](../docs/performance.md#blocks-every-500-ms) has its table. The hypervisor withheld 10% of the median machine's CPU time, and 37% at p90. **Heavy blocks miss the target, with 96.7% in both phases.**

| ms from the due time, no faults | p50 | p90 | p99 of the traced | Limit: p50; p99 |
|---|---|---|---|---|
| The second signer has admitted it | 59 | 109 | 197 | 42; 90 |
| It has the bundle | 70 | 134 | 470 | 48; 117 |
| It has refined | 120 | 220 | 544 | 89; 204 |
| It has signed | 125 | 229 | 554 | |
| **The builder has the receipt** | **331** | **471** | **896** | **197; 353** |

In each second, a validator computed for 373 ms (executor 153, verifying and storing 105, refine 101), waited 168 ms for a CPU, synced for 133 and sent for 41. That is 0.40 ms per package beside refine, against an aim of 0.12. The fastest 90% spent 199 ms between the second signature and the receipt, against a limit of about 110.

Six rollups on four machines that lost 51 to 66% of their CPU time had 638 of the 848 late blocks. Without them, the heavy blocks have 99.50% and 99.70% on time, and a p99 of 792 and 767 ms. Two of the six never recovered. **The fix for a stalled builder did not end its duplicates:** on those machines a block still became up to 11 packages. That was not traced. Moves after refusals and after 3 s of failed probes remain possible.

**Invariant 3 failed for three blocks of one of those rollups,** as "guaranteed, but its parent is not". Their predecessors had no package at all. By reading, the testbed gives up waiting for a free position at the end of a run, and then submitted a later block in its place, which imported from an earlier one. It now submits nothing after a skipped block. That fix has not run at full size.

### What stands in the way
| Obstacle | Next |
|---|---|
| A builder on a starved machine | Bound a chain's duplicates by what its uplink has delivered. Reproduce it with a builder that has a third of the rate that it needs. |
| From the second signature to the receipt | The assurer's commit, its sync and three hand-overs between threads |
| CPU time | BLS takes about 8 ms per block. The rest of the profile is flat. |

### Maximum packages on the same machines
`target-internet` ran once on each of 53d4f54d and 7ca1b54f, both without LTO, and `target-two-cpus` once with it. [The manual](../docs/performance.md#maximum-packages) has the results. The medians are equal within 3%, so the halves show no gain there. The executor took 538 ms per slot against 510, and the pool `short` 163 against 117, which the ledger's six blocks per slot can explain. During `target-two-cpus` one machine stopped answering, and its summary and another's are missing.

The two clusters used 783 core-hours.

## Questions for the machines after 0.4.0
A chain now has flow control, guarantors push small shards by distance, commits are shared, and dead leaders are skipped. One host has neither 680 packages per second nor unevenly starved machines.

1. Does `target-cadence` hold every invariant and reach its figures, against e94e9b63 on the same machines?
2. Where does the time of `target-internet` go, and why are its last packages last?

## faf2d890 against e94e9b63
Many machines: the same 256 ran `target-cadence --mtu 1452` on faf2d890, then on e94e9b63, and then `target-internet` on faf2d890. **Each ran once,** without LTO, because three pairs exceed the budget. All summaries exist, and every invariant holds, the third included. The hypervisor withheld 11 and 13% of the median machine's CPU time, and 38 and 42% at p90. It starved other machines in each run.

| ms from the due time, no faults | p50 | p90 | p99 | Last | e94e9b63: p50; p99; last | Limit: p50; p99 |
|---|---|---|---|---|---|---|
| The second signer has admitted it | 64 | 114 | 238 | 14,517 | 64; 228; 7,278 | 42; 90 |
| It has the bundle | 75 | 133 | 423 | 14,989 | 75; 404; 9,664 | 49; 117 |
| It has refined | 128 | 221 | 502 | 15,099 | 129; 481; 9,722 | 90; 204 |
| It has signed | 135 | 233 | 533 | 15,105 | 136; 499; 9,744 | |
| **The builder has the receipt** | **320** | **459** | **880** | 15,359 | 344; 860; 10,203 | **198; 354** |
| The same with 200 down | 365 | 495 | 741 | 7,231 | 388; 894; 6,760 | 257; 363 |

| Mean ms, no faults | Fastest 90% | Slowest 1% | e94e9b63: fastest 90% |
|---|---|---|---|
| Sending or retrying, until admission | 64 | 3,024 | 64 |
| Sending the input, and waiting for the parent and imports | 10 | 450 | 11 |
| Computing: refine and coding | 46 | 68 | 46 |
| Waiting for a CPU | 11 | 26 | 11 |
| The signing log | 4 | 51 | 4 |
| Signatures, shards, disks and assurances | **174** | 616 | **204** |

In each second, a validator computed for 387 ms (executor 166, verifying and storing 105, refine 100), waited 171 ms for a CPU, synced for 191 and sent for 40. With e94e9b63 those were 394, 198, 248 and 41. It sent 10% fewer datagrams, made 24% fewer syncs, and used 350 MB of memory against 336.

**Why the last were last.** 82% of the slowest 1% had their builder or signer on a saturated machine, against 3% of the fastest 90%. Two machines that lost 78 and 67% of their CPU time had 160 of the 183 late blocks. The worst chain fell 15 s behind, and caught up at about 350 ms per block once its machine ran again. Of the slowest 1%, 12% were sent as several packages, against 32% with e94e9b63. So the flow control ends the duplicates, but no run shows that it shortens a stall.

| Measure | Required | faf2d890 | e94e9b63 | What stands in the way |
|---|---|---|---|---|
| Heavy blocks within 1 s: no faults; 200 down | 99% | **98.3%**; 99.2% | 98.6%; 98.8% | The builder's own machine. Builders that lost under half had 99.8%; 99.4%, and with e94e9b63 99.8%; 99.5%. No validator can send a block that its builder has not uploaded. |
| Median; p99 | 300; 700 | **320; 880** | 344; 860 | The next row, and 22 ms until admission beyond the limit. The p99 is the starved builders'. |
| From the second signature to the receipt | 150 | **174** | 204 | [Trips leave 140](shard-claims.md#what-stands-in-the-way), and wake-ups add 30. |
| p99 to finality of heavy blocks: no faults; 200 down, s | 5; 10 | **7.1**; 6.1 | 5.1; 5.0 | It includes the late receipts; light blocks took 4.7 s. With 200 down, two blocks took 3.1 and 5.8 s, against 3.6 and 3.0. The pings of leaders show no gain here, and a loss is not excluded. |
| CPU time per package beside refine, ms | 0.25 | **0.42** | 0.43 | Fewer syncs and datagrams did not lower it. A sample needs 0.25 on an idle host and 0.34 with 2 to 5% withheld, so much of it is the price of a wake-up on these machines. The link emulation is in it too. |
| The same at 57 packages per second ([32 machines](repair-on-32-machines.md)) | 0.5 | **0.9** | 0.9, on other machines | Shards are 18 ms apart, so 0.6 of them still have their own sync. Sharing more needs a longer wait. |

**A wrong guess** was that the commit and its hand-overs made most of the 199 ms. It was geography.

### Where the time of maximum packages goes
`target-internet` had a p99 less refine of 2,699 ms for `data` and 2,314 for `imports`, where 1,800 is required. Nothing on their path had changed, and e94e9b63 had 2,619 and 2,491 on other machines. The hypervisor withheld 6% of the median machine's CPU time, and 22% at p90.

| ms from the due time, with 1,000 of refine | p50 | p90 | p99 | Last | Limit: p50; p99 |
|---|---|---|---|---|---|
| The second signer has admitted it | 47 | 102 | 147 | 814 | 42; 90 |
| It has the bundle | 445 | 746 | 1,266 | 7,601 | 426; 474 |
| It has refined | 1,616 | 2,052 | 2,803 | 8,895 | 1,426; 1,474 |
| It has signed | 1,761 | 2,217 | 3,011 | 9,012 | |
| **The builder has the receipt** | **2,341** | **2,893** | **3,641** | 9,716 | **1,917; 2,039** |

| Mean ms | Fastest 90% | Slowest 1% |
|---|---|---|
| Until admission | 51 | 103 |
| Sending the input and the imports | 404 | **1,707** |
| Computing: refine; coding | 1,069; 102 | 1,151; 114 |
| Waiting for the one CPU | 138 | **594** |
| Signatures, shards, disks and assurances | 571 | 698 |

In each second, a validator computed for 333 ms (refine and coding 198, executor 92), waited 85 ms for a CPU, synced for 43 and sent for 108, paced at 412 of its 500 Mbit/s. It lost 1.0% of its bytes.

**Why the last were last.** The bundle makes two thirds of their excess, and the wait for the CPU a quarter: a late refine shares its one CPU with the shards of all the punctual cores. No machine was saturated, but the tail follows the hypervisor.

| Most CPU time withheld from the builder or a signer | Packages | p50; p90; p99, less refine |
|---|---|---|
| Below 10% | 1,325 | 1,250; 1,611; 2,040 |
| 10 to 25% | 1,406 | 1,410; 1,950; 2,541 |
| More | 329 | 1,616; 2,421; 3,710 |

So even the quiet machines miss 1,800. The likely cause of slow bundles is [loss in the tunnels of a paused machine](bundle-tail.md), which this run did not trace. Nothing was tried against it, and `target-two-cpus` did not run.

The cluster used 458 core-hours, of which 140 went into its start and the copy of the binaries. Node 0's validators were ready 8 s after their command, so a lead of 30 s should do in place of 70. The next run can start on other ports while the last one is checked.
