# Followers' order, read queues, successors and relays: what held

An independent tester tried the fixes up to 247f241 on real processes. The three finds are in `checks/system/` (`test_descendant_counts_as_earlier_exporter`, `test_queued_reads_fail_submission`, `test_successor_blocks_closed_history`).

## Held

- 949 packages in random chains of three states on two cores, imported by root or hash. Live and new followers of both cores, in Rust and Python, returned each once and after an exporter. Two of the three runs had pauses and kills, and one of those had relays.
- 96 refills of two of six validators, with random pauses of them or their peers: none was whole without a package.
- Listings, followers, denials, audits and submissions after the replacement of a crashed validator, also with one more down, and after three were replaced in the desired state.
- With relays and three to five of nine validators paused for 9 s, every receipt came within 1.5 s of their return.
- New Python followers of about 3,000 expiring packages, and concurrent reads of eight kinds, with one validator down.
- The revised `follow/test_live_order_counts_later_exporter.py` still fails before its fix, with 4 of 24 chains in each follower. It accepts one more order, which the roots permit.

## Not tried

- A new Python follower stays `_is_starting` while floors answer and listings fail. Packages that expire meanwhile would raise no `ExpiredCursorError`.
- Python repeats a last page while it has new importers, which can delay the listing of a busy core on a slow link.
- A guarantor skips the retry of a row whose missing members it cannot reach, although another relay may reach them in a partial partition.
- A relay's delay lengthens `wait_until_lost`, which adds to the next relay time. It also ends `has_spare_capacity`, which tickets read.
- Floor polls and surveys with more than nine validators.
- The example rollup's follower exits if a false report expires before its audit.
