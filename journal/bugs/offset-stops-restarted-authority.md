# With a time offset, a restarted authority let the schedule end

Found by an independent tester of restores, with `authority/test_offset_stops_restarted_authority.py`. All six validators had been replaced within the network's offset. The restarted authority blamed its clock and signed nothing, and Python could not read despite current `bootstrap_peers`.

**Cause.** `sync_clock` learns of a later time from the roster of the local clock's epoch, which had stopped. Only the Rust client fell back to bootstrap peers, and the authority had none.

**Fix.** If a quorum has answered the authority with a later median time, that time selects the roster whose floors it asks for. Python takes such a claim from its bootstrap peers if no validator answers. In both, only more than a third of a roster move the clock.

**Tests.** `slow_authority_signs_after_all_validators_of_its_epoch_have_stopped` and `test_slow_clock_reads_after_most_validators_of_its_epoch_have_stopped[6]`. Both fail without the fix.

**Rejected.** A fallback of every client to the last record's validators would let a third of a future roster move the authority's clock during an outage.

**Cost.** If no validator answers, a Python call also waits for its bootstrap peers before it fails.
