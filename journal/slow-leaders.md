# Slow leaders of the ledger

## Problem
`target-cadence` allows 5 s to finality at the p99, and [256 machines](cadence-at-full-size.md) took 5.2 and 6.6 s. A package is listed by one block and certified by the next, so the last one of an interval waits about 0.6 s, two intervals and one block's rounds. The blocks of both runs show two causes:

| Cause | Evidence |
|---|---|
| A starved leader | The rounds of a block mostly took 0.4 to 1.1 s, but 1.4 to 2.1 s for about one leader in 30. Such a leader also proposed up to 1 s late. |
| A leader that never proposes | One block took 3.5 s: the timeout of 2 s, the round change, 0.5 s for the contributions, and the rounds. |

A leader that is known to be dead costs only 0.2 s, because the round change overlaps the wait for the due time.

**Wrong guess:** that a leader serves ten streams per voter and block. The counters show six. Requests for missing entries are rare.

## Changes
Virtual time, with a round trip of 100 ms and blocks of 1 s (`slow_leaders.rs`). The simulation's starved leader has 29 voters, and pays 70 times the cost of each datagram, task poll and job.

| Change | Case | Before | After |
|---|---|---|---|
| Messages are [calls](datagram-calls.md) with an empty reply. An overdue one is repeated twice, at least 150 ms apart, and then uses a stream. | The interval with a starved leader | 1.73 s | 1.59 s |
| Round zero waits for its proposal for three quarters of an interval, from 0.75 to 2 s. | The interval with a silent leader | 3.55 s | 2.3 s |
| Both | A bare quorum with 5% loss: median and p90 | 1.59, 3.05 s | 1.01, 1.38 s |
| A certificate leaves before the leader's log is written, unless that write has the leader's own vote in it. | Two syncs per block, of 1 to 13 ms each on the machines | Not measured | |
| [The pacer catches up](short-bursts.md#a-sender-that-wakes-up-late) after a late wake-up. | A proposal of 4.5 MB | 13 wake-ups | 4, computed |

The simulation charges a stream only for its datagrams and polls, so it understates the gain of calls. The timeout follows the interval because a host that runs 1,023 validators, with blocks of 6 s, is slow for every leader, and a round change would only add load.

On 256 machines with all four changes, which were busier than before, the longest interval was 2.3 s in place of 3.5. Validators had the block 4.4 s after the due time at the p99, and 4.5 s with 200 down. [Followers](final-order.md#followers-on-256-machines) were later. No run separates the changes.

## Not built
| Option | Why |
|---|---|
| Calls without a reply | It halves the leader's datagrams, but a bare quorum then loses a round to one lost datagram. |
| The vote as the reply to the leader's call | It saves a third. A voter would have to keep each vote for a repeated call, and hold a call across its sync. |
| A starved validator declines to lead | It cannot tell a slow machine from an overloaded network, in which all would decline. |
| No wait for silent voters in round one | A faulty voter could then hide the highest lock and fail the round of a correct leader. It was [built later](dead-leaders.md). |
