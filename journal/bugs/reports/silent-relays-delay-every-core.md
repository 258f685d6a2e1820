# Two silent relays make every core miss every slot

**Promise:** Slow assurers hold up no slot (BRIEF-6, BRIEF-9), and another member delivers the shards of a relay that fails (docs/architecture.md). LESS-10 gives no time limit, and no answer is wrong.

**Trigger:** With `shard_relay = "always"`, two of nine validators share a row, accept CE 212 and never answer.

**Got:** Each small package of a core that they do not guard takes 12.6 to 13.2 s with 6 s slots, against 0.4 s if they are down. 2 of 2 runs. Under load, all 30 packages of all three cores took 13.1 to 17.6 s, and some were refused as `Overloaded` first. One such relay delayed its own core by 7.3 to 8.9 s.

**Cause:** `Pusher::push_through_relay` (crates/node/src/distribution/push.rs) skips only relays that the transport cannot reach. Every package starts again at rank 0, and waits `push_timeout` for each silent relay in turn. All guarantors use the same order for the whole epoch, and a relayed shard is never pushed directly.
