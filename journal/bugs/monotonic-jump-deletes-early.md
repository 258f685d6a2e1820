# A jump of the monotonic clocks deletes data up to eight slots early

**Open for a short retention.** The author of the ledger's retention knew of it, and `clock_jump_shortens_retention_by_at_most_eight_slots` tests the bound. `retention::jump_of_the_monotonic_clocks_deletes_nothing_early` is the expected failure, with a retention of 40 slots.

**Cause.** No validator can tell such a jump from a slow block, so a block adds up to eight slots or block intervals to the running time, and `retained_start` follows.

**Where it applies.** These figures are calculated, for one jump and blocks of at most one slot.

| Retention | Effect |
|---|---|
| From 8,000 slots, or 13 hours by default | None, since correct leaders already discount 0.1% of the running time |
| From 256 slots | Reads end early, but the shards stay: deletion already waits for 1/32 of the retention, up to the time in which a slot settles. |
| Less | The shards are deleted early too. |

**The remaining step.** In `custody/maintenance.rs`, `delay_slots` must be at least the upper end of `State::get_running_range(u64::MAX)`, less the head's `running_ms`, in slots. With that, the expected failure passed. It was not landed, because it moves the end of each short retention in the tests by up to eight slots. For example, `data_expires_while_a_quorum_is_up` and `full_disks_delete_expired_data` require deletion within three and seven slots, and failed. Those tests, and the system tests of expiry, need new bounds and a second reader. Clients' reads would still end with `retained_start`.
