# Tests of the fixes to followers, record searches, certificates and the gateway

An independent tester ran a debug build with 8f4a5fde, 60e519b5, 7dd41e26 and 9758481a, and Python with d71712a8, on six validators. No run showed lost data, a skipped package or a wrong answer.

## Finds

Each is a regression, and ends a follower with an error: `follow/test_follow_fails_without_proc.py` (fixed by cf412b56), `follow/test_slow_denial_lets_liar_end_follower.py` and `follow/test_unsure_report_ends_python_follower.py`.

## What held

- Three runs with 979 packages, a retention of 30 or 40 slots, and 47 kills or pauses of one, two or all validators. 248 runs of `follow --cursor` into a pipe or a file ended by SIGTERM with status 0, and no package was missing or repeated. 250 Rust and Python followers resumed near the end of retention, and none skipped a package silently.
- 65 Python listings and 84 new Python followers under such faults were complete, as far as the checker let them run. Two more listings and one more follower ended with an error.
- With a retention of four slots, followers returned all 90 packages.
- Six gateways, five with clock steps of 15 to 3,600 s: each of 49 confirmed puts was readable three slots before the end of its retention.
- Rust and Python collected receipts with clocks 25 s ahead and 60 s behind, after a replacement, with a validator paused, and seven slots before expiry. Neither got one after it.

## Leads

- A new Rust follower that starts within about 17 slots of the expiry of an invented report ended with `ExpiredCursor`, also before 8f4a5fde. It had one liar and one validator down.
- Python's `list_packages` fails with `UnavailableError` around the expiry of an undecided report while a validator is down. It did so before d71712a8 too.
- By the code, `poll_holders` can miss the last denial of a real, abandoned report, as `select_denied` does for an invented one.
- The concurrent searches of 60e519b5, Python's refusal of iterators and 253c2a74 were read, but got no test of their own. Neither did RPC subscriptions.
