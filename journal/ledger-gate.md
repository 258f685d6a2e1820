# The ledger's gate

Before any answer uses the ledger, `full-count` must keep every package inside its slot for at most 12 more CPU-seconds per slot than 7ca1b54f, and 2,000 new seeds must keep the ledger's invariants.
**The gate does not hold.** The cost is 14.6 CPU-seconds between the medians, and 9 seeds violate invariant 8. Nothing was run again.

Each measurement had a fresh virtual machine with 32 cores (AMD EPYC) and 126 GiB that ran nothing else.

## `full-count`

```sh
cargo build --locked --release -p coreguard-testbed
target/release/coreguard-testbed run scenarios/full-count.toml --slots 14 --summary summary.json
```

7ca1b54f and 8818344b ran alternately, in the order of the table. The CPU time is the difference of `cpu_seconds` between the summary's `samples` of slots 12 and 3, divided by 9.
That excludes the start and the reads, which begin in slot 12. The p99 is the report's, less refine, over the whole run.

| Commit | CPU-s per slot | Peak mean MB | Written, GB | p99 heavy, medium, light, ms | Light to receipt: p50, max, ms | Wait for the hypervisor, s | Outcome |
|---|---|---|---|---|---|---|---|
| 7ca1b54f | 93.7 | 60.1 | 14.7 | 527, 687, 532 | 382, 1,123 | 11 | Passes |
| 8818344b | 114.2 | 73.9 | 22.1 | 1,742, 2,722, 2,608 | 426, 2,995 | 10 | All three classes exceed `p99_ms = 1500` |
| 7ca1b54f | 93.8 | 60.0 | 14.7 | 480, 664, 588 | 392, 1,051 | 44 | Passes |
| 8818344b | 105.4 | 72.0 | 19.7 | 607, 1,232, 1,031 | 401, 1,454 | 4 | Passes |
| 7ca1b54f | 93.2 | 60.0 | 14.7 | 447, 640, 564 | 394, 1,078 | 9 | Passes |
| 8818344b | 108.3 | 74.0 | 23.2 | 648, 2,064, 1,976 | 407, 2,117 | 13 | Medium and light exceed `p99_ms = 1500` |

All 4,760 packages of every run were inside their slot. The testbed's invariant 7, that one ledger certifies each receipt, held in the three runs of 8818344b.

| Run of 8818344b | CPU-s in slots 0 to 13 | To the final block, p50 and p99 in s: heavy | Medium | Light |
|---|---|---|---|---|
| 1 | 100 105 104 104 103 130 120 122 114 114 109 111 123 150 | 10.8, 17.5 | 10.3, 17.5 | 11.2, 18.8 |
| 2 | 99 97 104 101 103 104 103 111 107 106 109 104 105 107 | 13.2, 14.2 | 11.8, 14.3 | 10.8, 14.0 |
| 3 | 121 102 105 106 106 118 106 107 108 109 107 107 107 116 | 13.3, 15.8 | 11.9, 15.2 | 10.9, 14.8 |

- The pairs differ by 20.5, 11.6 and 15.1 CPU-seconds. The growth is in the thread pool `short`: from 40.6 or 40.7 ms per validator and slot to 53.9, 49.8 and 51.9.
- Both failed runs have a peak of CPU time in slot 5. Its cause was not investigated.
- The block interval was 6,000 ms, the testbed's default where more than 16 validators share a CPU. The cost at 1,000 ms was not measured.
- Only 14 of the scenario's 32 slots ran, so the bound of 80 MB is not shown for the whole scenario.
- The commits differ in more than the ledger, and the ledger's rounds and server changed again between 8818344b and dbd6d4fe.
- On another host, one run of the whole scenario at a66972d2 passed, with a p99 of 1,248 ms, 77.7 MB and 89.6 CPU-seconds per slot over all 32 slots.
- There, `full-size.toml --slots 9` had blocks of 1,000 ms. It kept every invariant, and a package was final 4.0 s after its due time at p99. Its receipts' p99 of 682 ms missed the bound of 570, as the released figure of 626 (700) does.

## Random simulation

dbd6d4fe ran seeds 900000 to 901999, one process per seed. The build omits LTO to save time.

```sh
CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 \
    cargo build --locked --release -p coreguard-simulation
seq 900000 901999 | xargs -P 32 -n 1 target/release/coreguard-simulation
```

All 2,000 seeds completed, in 505 s. A seed took 7.7 s on average, and the longest took 51 s.

| Counter | Total |
|---|---|
| Ledger blocks | 197,340 |
| Ledger blocks after a round change | 27,717 |
| Liars in the ledger | 3,389 |
| Ends of retention in the ledger | 272 |
| Stored entries that the ledger has certified | 125,830 |
| Stored entries that it has not certified | 45,757 |

Nine seeds failed, each with the one violation `ledger invariant 8: slot N does not close`. No seed violated another invariant or panicked.
The message lists each validator's height, round, `closed_end` and `retained_start`. The record kept its first 220 characters, and the table has the distinct heads in them.

| Seed | Slot N | Heads |
|---|---|---|
| 900024 | 51 | (286, 1, 90, 68), and one at (87, 0, 9, 0) |
| 900280 | 92 | (65, 0, 130, 55) |
| 900463 | 111 | (269, 0, 150, 75), and one at (68, 0, 108, 14) |
| 900485 | 38 | (39, 0, 75, 0) |
| 900579 | 1361 | (55, 2, 19, 19), and one at (55, 0, 19, 19) |
| 900822 | 149 | (281, 0, 188, 166) |
| 900848 | 116 | (100, 0, 155, 0), and one at (37, 0, 46, 0) |
| 901389 | 123 | (54, 0, 161, 0) |
| 901919 | 103 | (66, 0, 142, 56) |

Each seed fails again at a66972d2, and its log shows one of two causes.

- **Eight seeds have an unreadable block in the ledger's log.** `Driver::open` then fails for ever, because the block may hide a vote, and that validator never has a head. The fix is to treat such a log as a lost disk, which the start poll already makes safe, and to overwrite it.
- **In 900579 the ledger stays at height 55 with `closed_end` 19**, while the scenario replaces validators on full disks and stops their predecessors. The head's voters are probably gone; that was not traced. The authority would have to defer replacements during a halt, and its block that restarts the ledger is not built.

## What the gate still needs

Commit 7961aa92 fixed both causes and the leads of item 4, and the nine seeds pass with it. It also closes a slot at 682 seals. Items 3 and 5 are done only in commit b39dfeac, which is not in this tree, and whose version of this file has the details. That commit also fixes a halt that this tree still has: a voter ignores all certificates of a peer that has once sent an invalid one.

1. The two causes above, and 2,000 seeds that are new again.
2. A profile of the pool `short` at full count, and the cause of the peak in slot 5. A run with `block_ms = 60000` would separate the ledger's cost from that of the other changes.
3. A flood that sends each report to different voters still delays other cores. See [the checks of the rules](ledger-model.md), which also has two mutations without a result.
4. [The review's leads](bugs/review-of-store-and-ledger-leads.md), and `encode_inherited`, which answers from a head that may not be durable.
5. The release that switches must ignore drops and closings from before rule 1 is enforced. No release has run the ledger, so a new signing context for its blocks suffices.
