# `tickets --epoch` rejects the network's next epoch

**Kind:** wrong answer. **Promise:** The network keeps an offset, "and clients follow it" (docs/operator-guide.md).

**Trigger:** all clocks were two epochs ahead, and are corrected.

**Expected:** the pool that plain `tickets` shows. **Got:** "--epoch is 3, but the current epoch is 0".

**Repeats:** 2 of 2. The control exits with 0.

**Cause:** `run` in crates/cli/src/commands/tickets.rs reads the client's clock before any synchronization. `find_validator` selects the roster by the same epoch.
