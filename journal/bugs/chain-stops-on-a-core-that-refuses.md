# A chain stopped although another of its cores would admit the block

**Found by** an independent tester of the builder's tools, twice. A chain stopped with `Rejected` when its home core was revoked. Another stopped with `Oversize` when an outage moved it to a fallback core with a smaller quota. `submit --fallback-core` failed alike.

**Cause.** The choice of a core checked the authorization only for fallback cores, and the quota for none. Every decisive refusal then counted as a property of the block.

**Fix.** Each choice is among the cores whose roster authorizes the builder and allows all blocks in flight. That includes the moves after an outage, a stall and a rotation, since a move to any other core would be undone at once, without end. The roster does not show everything: a package can cross an epoch's end, and guarantors can deny a builder or lack a program. So after `Unauthorized`, `Oversize` or `UnknownCode` the block excludes that core, and fails only when it has none left. If two blocks need different cores, the later one waits. `submit_work` follows the same rules.

**Cost.** A block above the network's `bytes_per_slot` is now refused on each core in turn before the chain stops. Measuring a block takes one more signature.

**Tests.** `chain_leaves_a_home_core_that_is_revoked`, `work_in_flight_moves_when_its_core_is_revoked`, `chain_skips_a_fallback_core_whose_quota_is_below_its_blocks`, `chains/test_revoked_home_core_stops_chain.py` and `chains/test_small_fallback_quota_stops_chain.py`.
