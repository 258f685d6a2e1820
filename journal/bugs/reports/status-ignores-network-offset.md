# With a time offset, `status` reports an outage of replaced validators

**Promise.** Clients follow the offset that a network keeps after wrong clocks ("Wrong clocks" in `docs/operator-guide.md`). `has_quorum` is false only if no package gets a receipt, and `network peers` prints the current validators.

**Trigger.** All clocks are an hour ahead for a few slots and are corrected. Four of six validators are replaced, and stop once they are in `replaced_may_stop`. The client has a correct clock, and all six current validators as bootstrap peers.

**Seen.** All six are ready and `submit` gets a receipt, but `status` gives `has_quorum` false and four `unreachable_validators`, in two of two runs. `network peers` prints only the two original validators. Without the offset, the script passes.

**Cause.** `Client::poll_network_status` in `crates/client/src/status.rs` asks the roster of the local clock's epoch, and calls `sync_clock` only if more than a third of that roster answer with a later time. So it never reaches `find_claimed_roster`, which is the fix of `clocks/test_slow_clock_asks_replaced_validators.py`.
