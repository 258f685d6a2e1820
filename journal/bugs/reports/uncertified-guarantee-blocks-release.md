# One uncertified guarantee and one faulty validator block the release of a healthy predecessor

- **Kind:** a replacement that does not end. It came with "Fix inheritance, release and readiness of successors".
- **Promise:** a replaced validator is in `replaced_may_stop` once its successor has its shards (docs/operator-guide.md, "Replace a validator").
- **Trigger:** two guarantors give a guarantee to all validators and shards to two, and crash. One of them stays down. With `--liar`, it instead claims its shard over CE 232. A validator without a shard of that report is then replaced.

**Got:** 75 s (15 epochs) after the successor was ready, its predecessor is still in `replaced_still_needed`. The successor lacks one shard, which the predecessor never had.

**Repeats:** two of two runs of each form. The control passed, and both forms passed on 2135ca9.

**Cause:** `check_caught_up` in crates/node/src/custody/retirement.rs needs a complete tenure or a `missing_shard_count` of 0. The silent validator keeps that shard's verdict `Undecided`, and the liar keeps it `Recoverable`. By the code, that lasts until the fault ends or the report expires, and applies to each successor that lacks this shard.
