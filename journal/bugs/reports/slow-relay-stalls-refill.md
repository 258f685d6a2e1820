# One slow relay limits a healthy validator's refill to two shards per slot

**Promise:** A validator on an empty disk becomes whole (OPS-2), and overload harms no others (ADMIT-7). No rate is promised, but the validator counts as down meanwhile.

**Trigger:** With `shard_relay = "always"`, one of nine validators has a round trip of 2.4 s and is its row's relay. Another, which is idle and has a fast link, refills about 50 shards while each core gets one small package per 6 s slot.

**Got:** It repairs one shard in about 4 s, and is not whole after 103 s. 2 of 2 runs. Without the delay it is whole after 27 s, at the script's limit of 12 requests per slot.

**Cause:** `LoadMonitor::get_background_delay` (crates/node/src/limits/load.rs) includes the relay's delay, here 23 to 50 ms, which each package renews. `download_shard` sleeps for 120 times that per shard. See `slow_relay_refuses_first_package.md`.
