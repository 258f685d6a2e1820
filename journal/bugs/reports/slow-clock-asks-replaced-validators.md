# A reader with a slow clock asks replaced validators, and cannot read from a healthy network

- **Kind:** false "unavailable".
- **Promise:** certified data can be rebuilt throughout retention (docs/guarantees.md). A client needs "a clock that is at most 500 ms ahead" (docs/builder-guide.md), and follows the network's time if that is later (docs/architecture.md, "Time").
- **Trigger:** four of six validators are replaced in turn, and each is stopped once it is in `replaced_may_stop`. The reader's clock is behind, at a time before the replacements.

**Expected:** the file, the listing and the receipt. All six current validators run, and two of them are in `network.json`.

**Got:** `fetch file`, `list`, `receipt` and Python's `find_guarantee` fail, with errors such as "too few validators answered the lookup, so the data may exist; check the connection to the network". In one further run, a gateway answered 503. While the predecessors still ran, `receipt` and Python's `fetch_file(from_shards=True)` failed for a newer package.

**Repeats:** 2 of 2 runs. The control has a correct clock, and all four succeed.

**Cause:** the client takes the roster of its local clock's epoch (crates/client/src/discovery.rs:28, python/src/coreguard/peers.py:98), although the validators that answer have later records. `sync_clock` needs more than a third of that old roster (crates/client/src/network_time.rs:44), so the clock is never corrected.

**Elsewhere:** `collect_receipt` (crates/client/src/read.rs:166) and Python's reads never call `sync_clock`.
