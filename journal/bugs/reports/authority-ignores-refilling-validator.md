# The authority makes a replacement that leaves less than a complete quorum

**Kind:** broken safety promise. **Promise:** "While earlier successors lack shards, the authority defers replacements that would leave less than a complete quorum" (docs/operator-guide.md).

**Trigger:** validator 0 of nine is refilling a lost disk, and the desired state replaces validators 7 and 8.

**Expected:** the second replacement waits, as it does if validator 0 is down.

**Got:** it is made. Validators 0, 7 and 8 are incomplete, which leaves six for a quorum of seven. The predecessors still run, so no data is lost.

**Repeats:** 2 of 2. The control, with validator 0 down, passes.

**Cause:** `Holders::fetch` counts every validator that answers as complete, unless it is a successor (crates/client/src/authority/replacements.rs:40).

**Elsewhere (read, not run):** a successor is asked only about slots before its tenure (replacements.rs:42). A complete validator that is merely restarting counts as `Unreachable`, and is replaced without the check (replacements.rs:64). `--dry-run` uses the same code.
