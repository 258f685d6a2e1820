# One liar ends a Python follower if an honest validator is slow

- **Kind:** a running follower ends with a false `ExpiredCursorError`. Nothing is lost, and `next_cursor` continues.
- **Promise:** `follow` returns each certified package, with a third of the validators down or lying (docs/guarantees.md).
- **Trigger:** of six validators, one is down, and one lists an invented report and claims its shard. One of the four honest ones has a round trip of 700 ms.

**Got:** the Python follower ends when the invented report expires. The Rust follower continues, since d38674e0.

**Repeats:** 3 of 3 runs. The control, without a slow link, passes. 7ffcbd2 has it too, and the client of 5c6e8ca does not.

**Cause, from reading:** `count_holders` (python/src/coreguard/listing.py) waits only 500 ms once no quorum of holders is possible, so it misses the fourth denial.
