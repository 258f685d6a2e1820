# Lost running times delay deletion without a clock jump

**Promise:** Data expires when retention ends (TIME-1), and disk use follows the formula (STORE-8). docs/storage.md permits this delay.

**Trigger:** With correct clocks, four of six validators restart without `state/running-time`.

**Got:** They still serve a shard 70 slots after its 120 slots of retention. 2 of 2 runs. They delete it if three lose the file, and before 7b63aa0.

**Cause:** Since 7b63aa0, `RetentionClock::load` (crates/node/src/chain/retention.rs) does not set `may_be_upgraded` for them. The two peers that have a time are fewer than `confirmation_threshold`, although all six agree.
