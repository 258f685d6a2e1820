# `replaced_may_stop` lists a validator whose successor lacks shards

**Kind:** wrong answer, which leads to the loss of shards. **Promise:** "Keep the old validator running until `status` lists it in `replaced_may_stop`" (docs/operator-guide.md): stopping it then loses nothing.

**Trigger:** the predecessor holds 1,550 packages, and its round trip to the successor takes 300 ms. After the handover, the successor is restored from a cold backup that lacks the newest shards.

**Expected:** the predecessor is in `replaced_still_needed`.

**Got:** the first `status` has it in `replaced_may_stop`, while the successor's `missing_shards` is 1.

**Repeats:** 2 of 2. The control, without the delay, passes.

**Cause:** if a pass takes over 1 s, `serve_may_stop` answers with the previous pass, however old, once the successor has signed the first page of 512 (crates/node/src/custody/retirement.rs:141-143). Only a request starts a pass, so the previous one can be days old.

**Elsewhere (read, not run):** an empty successor signs pages of expired entries (retirement.rs:67), so a wiped disk has the same effect. At full size every pass exceeds 1 s, and the answer stays wrong until the pass reaches a missing shard.
