# With a time offset, a restarted authority lets the schedule end

**Promise.** The schedule continues after a wrong clock on the authority (`docs/guarantees.md`). The authority needs only its key and the desired state, and clients follow the network's offset (`docs/operator-guide.md`).

**Trigger.** All clocks are an hour ahead for a few slots and are corrected. Within that offset, all six validators are replaced, and stop once they are in `replaced_may_stop`. The authority is restarted with its records file and unchanged options.

**Seen.** It reaches a quorum, but logs "the local clock differs from the validators' by -3600 s; correct it" and signs nothing, so the schedule ends. A Python client with current `bootstrap_peers` cannot read a certified package: "no validator answered the lookup". Both happened in two of two runs. `submit --bootstrap-peer` worked before the restart. Without the offset, the script passes.

**Cause.** `Client::sync_clock` in `crates/client/src/network_time.rs` asks only the roster of the local clock's epoch, and then `--bootstrap-peer`. It ignores the validators of the last record and of the desired state, which have just answered the authority. Python's `sync_clock` does not use its bootstrap peers, and returns `False`. `journal/bugs/slow-clock-asks-replaced-validators.md` notes this limit, but `docs/` does not.
