# Dead leaders, and proposals that exceed the leader's link

## Problem
With 340 of 1,023 validators down on 32 machines (`repair-full-count`, af91460f), a block of round zero took about 1.2 s, and one of round one mostly 3 to 5 s, even 100 s after the crash. After the validators' return, two blocks had 228 and 251 KB of statements, and took 3 and 13 rounds, or 13 and 84 s.

**Wrong guess:** [that a dead leader costs 0.2 s](slow-leaders.md). That holds only if a quorum knows of its death.

| Cause, by reading | Cost |
|---|---|
| A voter learns that a peer is down only from traffic to it, and most pairs have none. With a bare quorum, one ignorant voter suffices. | 0.75 s for the leader, and 1 s for each dead candidate |
| A candidate discarded round changes that overtook its head, and voters do not repeat them. | 1 s |
| Round one waited for the dead voters' locks. | Up to 0.5 s |
| If no common statement covered most cores, the leader sent single ones, as many as decided the last entry. 250 KB for 1,022 voters take 4 s at 500 Mbit/s. | Rounds fail until their timeout exceeds that, and the next list is longer still. |

## Changes
None changes the leaders, a message or a rule of validity.

1. Each voter pings the leader of about 6 s later. If the leader of 3 s later is down, it pings five candidates too. The evidence is each voter's own, so a liar cannot have a correct leader skipped.
2. A candidate keeps early round changes.
3. Round one waits like round zero, unless a voter shows a lock. A quorum without a lock can decide alone, so crashes never fail it. A faulty leader of round zero and its colluders can, which costs one round.
4. Statements on new entries are limited to 100 MB for all voters together, which is 98 KB at 1,023. The leader always asks for a common statement, which also extends the voters' timeout, and takes whichever decides more. It lists only retries if that is less than half of what it could decide, or omits an old entry.

## Results
Virtual time from submission to certification, in seconds: median, p90 and p99 of 200 packages. 105 validators are in the three regions of `target-cadence`, with blocks of 1 s. The first package follows the crash by 6 s. `print_finality_with_dead_validators` now waits 12 s. Change 4 was not built yet, and has no effect at this size.

| Build | None down | 21 down | 34 down |
|---|---|---|---|
| Before | 2.10, 2.49, 2.65 | 2.35, 3.55, 3.94 | 2.59, 4.60, 6.89 |
| After | The same | 2.21, 2.64, 3.39 | 2.24, 2.67, 4.10 |
| After, without the pings | The same | 2.32, 3.24, 3.65 | 2.58, 4.52, 6.68 |
| After, with the wait in round one | The same | 2.24, 2.65, 3.58 | 2.28, 2.71, 4.97 |
| After, with `block_ms = 500` | 1.19, 1.43, 1.64 | 1.42, 1.70, 1.97 | 1.48, 1.92, 3.41 |

Change 2 was not measured by itself. For change 4, one real leader among 1,023 voters, of which a quarter have just returned, certified 1,346 of 1,360 entries with 70 KB of statements. Before, it certified all with 196 KB (`split_statements.rs`).

On 32 machines, in a second run of `repair-full-count` that also had changes to repair, blocks came every second with 340 down, in round one too. Every receipt was certified, and no block had more than 93 KB of statements.

**Cost.** One ping per voter and block, unless that connection is busy. An entry with scattered holders can wait for a few more blocks.

## A record could wait for four heights
The pings made `records_become_final_with_slow_syncs` fail with syncs of 3 s, by shifting its times. A trace showed that round 8 decides each height there, after 60 s, but sometimes with the block of round 7. Every second round omitted the records, so that difference of one round made three heights in a row omit them. From round three on, only every fourth round now does, and the next height's are two rounds apart. With a contradicted record, a faulty leader can then cost four rounds in place of two.

## What stands in the way
- A package waits for a listing delay, up to two intervals and one block's rounds. That is 2.65 s in the table, so the goal of 3 s leaves nothing for a starved leader. Only a shorter `block_ms` lowers it, at 11 ms of CPU time per validator and block.
- Leaders that were pinged just before a crash still cost their timeouts.
- A starved leader answers pings, and costs what it did.
- **On saturated machines the ledger still stalls.** In that run, three blocks after the mass returns took 5, 5 and 13 rounds, or 40, 44 and 89 s. The last ended when the load did. The cause was not traced. Timeouts grow by only 0.5 s per round and start again at each height, and the next item may add to it.
- A voter that lacks listed entries fetches 102 bytes for each from the leader. After a long stall that is up to 400 KB for each of 340 returned voters.

## Not built
| Option | Why |
|---|---|
| Skip leaders that recent certificates lack | A certificate has only the first 683 votes, so a distant region is always absent, and a faulty leader chooses whom it omits. |
| Send the round change to several candidates at once | Several get a quorum, and the voters' contributions are split. |
| A shorter list in later rounds | With slow disks the same round decides each height, and the backlog would then grow for good. |
