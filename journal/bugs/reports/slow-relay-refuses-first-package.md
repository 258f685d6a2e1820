# One slow relay makes idle guarantors refuse a rollup's first package

**Promise:** A rollup's first package of a slot is admitted unless its guarantor is short of CPU time or memory (ADMIT-1). Overload harms no other core or builder (ADMIT-7), and one slow assurer holds up no slot (BRIEF-6).

**Trigger:** With `shard_relay = "always"`, one of nine validators has a round trip of 2.4 s and is its row's relay. Two rollups each send 100 bytes per 6 s slot to a core that it does not guard.

**Got:** An idle guarantor refuses 3 of 14 first packages as `Overloaded`. 2 of 2 runs, and none of 14 without the delay. In a run with a round trip of 2 s, a guarantor of every core reported 23 to 46 ms of queueing delay, and receipts took 2.6 to 4.4 s, against 0.3 s at most without relays. With 4 s, the slow validator's own core took 10 to 12 s.

**Cause:** Since 8960a53, `Distributor::scatter` (crates/node/src/distribution/scatter.rs) records the time of half of its own rows as queueing delay, and `Admission::check_load` refuses by it. It does not tell a loaded network from a slow or lying relay. `push_through_relay` also returns to that relay with every package of the epoch. At 1,023 validators, this needs over half of a guarantor's 11 relays to be slow, which was not run.
