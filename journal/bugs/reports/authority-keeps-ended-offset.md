# The authority keeps a time offset that an outage has ended, and signs nothing

**Promise.** The schedule continues while the validators run ("Promises" in `docs/guarantees.md`), and restarts of all validators at once are safe. An outage of all validators shortens the network's time offset ("Wrong clocks" in `docs/operator-guide.md`).

**Trigger.** All validators' clocks are 20 s ahead for a few slots, and are corrected. The authority has a correct clock, and follows the offset. All validators then stop for 25 s, and start again without the offset. The offset must shrink by more than an epoch, and by more than 10 s.

**Seen.** The authority logs "the local clock differs from the validators' by +20 s; correct it", although its clock is correct. It signs no further record, so the schedule ends and no package gets a receipt. That lasted until the script restarted the authority, 80 s later. Without the offset, the script passes.

**Cause.** `Client::sync_clock` in `crates/client/src/network_time.rs` only raises the client's floor. `confirm_clock_offset` lowers it, but only submissions call that. `check_answers` in `crates/client/src/authority/mod.rs` compares the floored clock with the validators' median, and so fails in every round. The gateway had the same bug, `known/client_keeps_old_floor`.
