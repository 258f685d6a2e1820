# `status` omitted a predecessor whose tenure a clock jump had overtaken

It was a known issue, left by `bugs/overtaken-data-not-copied.md`. An operator who found the old validator in no list could stop it while its successor lacked shards.

**Cause.** Clients counted retention by slots alone. So did five other places:

- The predecessor found no successor, so it never said that it may stop.
- The successor refused the end of that handover, and ignored `lost_predecessor`.
- The successor's count of holders left the predecessor out. It could conclude that too few hold a shard, which ends the handover of that shard.
- `complete_anchor_end` passed missing, overtaken shards.
- The authority no longer counted the successor as one, and replaced further validators.

**Fix.** CE 228 is open to clients, which use the latest running time that more than a third have reached (`client/src/retention.rs`). Liars can therefore hide nothing. Validators use their own running time.

**Tests.** `status_names_a_predecessor_whose_handover_a_jump_has_interrupted`, `predecessor_whose_tenure_a_jump_has_overtaken_may_stop_only_after_its_handover`, `successor_waits_for_a_stopped_predecessor_whose_tenure_a_jump_has_overtaken` and `replacement_waits_for_a_successor_whose_start_a_jump_has_overtaken`.

**Cost.** `status` sends one more request to each validator, and waits up to another second if an overtaken predecessor has stopped. An outage of the whole network looks like a jump, so replaced validators are then named for longer.

**Limits.** A lag of up to 0.1% of retention plus four slots is normal, and does not count as a jump. [Announced addresses](jump-loses-announced-address.md) were fixed later.
