# The ledger's gate

This page describes [the switch](ledger-switch.md), which also has the latest 2,000 seeds. Of the fixes below, the tree has only those of commit 7961aa92: the first four rows and the known loss. It still ignores for good a peer that once sent an invalid certificate, which can halt its ledger.

Before any answer uses the ledger, `full-count` must keep every package inside its slot for at most 12 more CPU-seconds per slot than 7ca1b54f, and 2,000 new seeds must keep the ledger's invariants.
The first measurement failed both: the cost was 14.6 CPU-seconds between the medians, and 9 seeds violated invariant 8. [The fixes](#fixes) follow it.

Each measurement of the next two sections had a fresh virtual machine with 32 cores (AMD EPYC) and 126 GiB that ran nothing else.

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
- **In 900579 the ledger stays at height 55 with `closed_end` 19**, while the scenario replaces validators on full disks and stops their predecessors. Successors that had started on full disks could not create their logs, which halted it. Its log then shows `status` releasing three of the six validators, hosts 7, 8 and 9, in that halt.

## Fixes

All nine seeds pass after the first three rows. A change of the code also changes what a seed does, so each cause has a test of its own, in `simulation/tests/it/ledger.rs` unless it names another file.

| Fault | Fix | Test |
|---|---|---|
| An unreadable block in the log | The log keeps its readable prefix, and erases a checkpoint that could return. | `validator_with_an_unreadable_log_votes_again` |
| Voters were released in a halt. | A release needs a head that the successor's roster has signed. Every key of a retained slot may fetch blocks. | `validators_that_are_replaced_in_a_halt_…` |
| Votes followed an undecodable record. | The next write is a checkpoint. | `votes_after_an_undecodable_record_are_replayed` |
| `GetInherited` served anyone, from a volatile head, under the state's lock. | Only the successor, once the log has that head, with at most 2^17 entries | `predecessor_answers_only_its_successor_…` |
| Each request encoded its own snapshot. | One encoding for each head and starting block | None for the sharing |
| A known loss became a denial or a seal. | The rule *Loss* | `known_loss_neither_expires_a_receipt_…` |
| A snapshot of another branch left pruned entries unknown. | The store is scanned again. | `round_rules.rs` of the ledger |
| A quorum of new successors could start a second ledger. | Each asks its predecessor first. | `successors_on_empty_disks_start_no_second_ledger` |
| *Assure* was not enforced. | `node/src/ledger/assurance.rs`, and a new context for votes | `stored_shard_is_assured_and_confirmed_only_…` |
| A flood to different voters delayed all cores. | A common statement | `split_statements.rs` of the ledger |
| Invalid BLS votes cost each leader up to 1,000 pairings. | Leaders name suspects. | `correct_leaders.rs` of the ledger |

### A known loss

A seal covers all earlier slots, so a validator that may have lost an unregistered report can seal nothing until the others have closed its slot. With 683 seals needed, 341 such validators would stop closure until retention ends. Safety needs only 682, so that is now the threshold, and the model passes with it.

More than a third can have a loss after a restore of live backups. Three ways out were considered.

| Way out | Verdict |
|---|---|
| Seal after a number of blocks. | A timeout would turn unknown into an answer. |
| The operator deletes `state/lost-end`. | It adds a step to every such restore, and closure stops until someone notices. |
| Every voter confirms that it holds no unregistered report of those slots. | Chosen. It runs only if closure is overdue, and one silent voter delays it. |

An empty disk and a lost predecessor still count among the 341 faults, and may deny.

### Floods

| Option | Verdict |
|---|---|
| List only the most unanimous entries in every second block. | It remains for dissent on many cores. In a flood it delayed other cores by a block or more. |
| Pack the claims, and limit the flooded cores' entries. | Ten contested entries already make 683 statements differ. Their signatures alone have 45 KB, which is 0.75 s of a leader's link at 1,023 voters (computed). |
| Flag flooded cores in the state. | Each rotation and each new anchor slot would first surprise a leader. |
| The leader asks for signatures of one weaker statement. | Chosen. It needs no change of the block, and costs one round trip in such blocks. |

With 512 entries that each reach a random quarter of 1,023 voters, another core's entry is certified by the next block in four of four blocks, and the statement has under 64 bytes. That test has one real leader and no network, so the delay in seconds was not measured. Such a block decides about one of the flood's entries, and most voters still fetch the entries that they lack.

A leader that only remembered its own findings would not help, because 1,023 leaders take turns. A permanent ban would halt the ledger once more than a third have ever sent a bad vote. So suspects are only checked last, and a faulty leader can make the next one pay again.

### The upgrade

I first expected the up to 340 validators of 0.3.0 to need a rule. They need none: a drop or a closing takes 682 statements of upgraded validators, and a receipt's quorum shares a correct one with those. A faulty leader could give the first block an old time, which would exempt later slots from the rule for repairs. Voters therefore refuse a first block whose slot is settled by their clocks.

## Seeds after the switch

The checker no longer exempts what validators delete by their own clocks. It also checks invariant 9 with a live and a late `follow_ledger`, and requires that `follow` returns each certified entry whose package hash is unique.

The code changed between the batches, so they do not replace the 2,000 seeds of the gate. Mine ran the `dev` profile on a busy host.

| Seeds | Failure | Cause | Change |
|---|---|---|---|
| 910003, 910013 | A successor stores two quotas. | It may fill one before it knows its predecessor's reports, which it must not refuse. | **The check:** two quotas for a successor, and one for every other host, which had one more for each replacement |
| 910026 and others | A gauge counts reports that the checker calls expired. | The checker used the clock. | **The check:** the host's `retained_start` |
| 910020 and others | `follow` skips certified forgeries. | It omits false reports of a package hash, and my new check was wrong. | **The check:** only unique package hashes |
| 910036, 910131, 910136, 911019 | `complete_anchor_end` passes a missing package. | An undecided poll counted as an answer. | Custody |
| 910124 | A new follower with a slow clock stalls. | It fetched schedule records by its own clock. | The client |
| 912026 | A read by segments root fails after a restart of all with a third down. | I had applied *Assure* to CE 225, which then needed the start poll. | A survey names every stored shard, as in 0.3.0. No reader takes it for a certificate. |
| 920033, 920339 | Two voters stay one round ahead of the others for ever. | The two had sent invalid certificates earlier, and were ignored for good (by reading). | Each timeout forgets one such sender. |
| 920151 | Five forgeries that a quorum has confirmed stay pending. | Their shards contradict their reports, so repair refuses them after disks are lost. | **The check:** invariant 8 exempts such reports. Invariant 2 does not. |

`validator_with_an_unreadable_log_keeps_assuring` required that such a validator never votes, and became `validator_with_an_unreadable_log_votes_again`. The store's `read_error_fails_the_open_only_if_it_may_hide_an_item` became `unreadable_block_shortens_the_log_and_never_hides_later_items`.

## Open

**The gate did not hold.** That was the state after these fixes. [The later seeds](gate-seeds.md) and [the cost](ledger-cost.md) have what followed.

- Seed 920006 stores two quotas on one host. [The later seeds](gate-seeds.md) show two causes of that.
- The four changes of checks above have had no second reader, except that of the quota.
- The tests in `simulation/tests/it/ledger.rs` were not run without their fixes. 22 mutations cover the rules in `crates/ledger`, and the others last ran before the switch.
- None of these runs had real validators of 0.3.0, and the flood and the suspects never ran on a network.
- A lost predecessor is a known loss, but its successor may still deny.
