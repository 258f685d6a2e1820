# Repair nearly stopped on busy validators

**Found by** the scenario `repair-full-count` on 32 machines, which restored 1% of an outage's shards in 20 slots. A reviewer of the code found that a returning validator copies guarantees more slowly than they arrive.

**Cause.** Repair yielded to load without a bound, ran at a priority that shared machines starve, and downloaded a package again for each validator that asked late. Guarantees were copied one batch at a time. One lost reply failed a batch with exactly R holders.

**Fix, options and cost.** See [repair on saturated machines](../repair-under-load.md).

**Tests,** in the simulation's module `repair::load`: `staggered_returns_of_busy_validators_cost_under_twice_the_least_work`, `busy_validator_copies_guarantees_at_a_minimum_rate_and_an_idle_one_from_several_peers` and `one_lost_reply_does_not_fail_a_batch_with_exactly_r_holders`. The simulation has no thread priorities, so only the scenario shows the change of pools.
