# With a time offset, the authority's dry run blames a correct clock

**Promise.** Clients follow the offset that a network keeps after wrong clocks, and a dry run shows what an edit would change (`docs/operator-guide.md`).

**Trigger.** All clocks are an hour ahead for a few slots and are corrected.

**Seen.** `network authority --dry-run` exits with 1: "the local clock differs from the validators' by -3600 s; correct it". That happened on three of three networks. `--once` succeeds with the same clock. Without the offset, the script passes.

**Cause.** `Planner::preview_changes` in `crates/client/src/authority/preview.rs` calls `check_answers` without the `sync_clock` that precedes it in `Authority::advance_or_repeat`.
