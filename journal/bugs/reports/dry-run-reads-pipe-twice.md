# The dry run refuses a desired state from a pipe

**Promise.** `--dry-run` prints what a desired state would change. `--once` accepts the same pipe since the fix of `authority/test_piped_desired_state_fails.py`. The bug is minor.

**Trigger.** `network authority --dry-run --desired-state <(cat edited.toml)`, or `/dev/stdin`.

**Seen.** Exit status 1, and "TOML parse error at line 1, column 1 ... missing field `validators`". With the same text in a file, the script passes.

**Cause.** `preview_changes` in `crates/cli/src/commands/network.rs` reads the path a second time to name the builders, and the second read of a pipe is empty.

**Elsewhere.** A running authority reads its pipe again in `Loader::follow_file`. It signs the piped state, but its `/ready` is 503 with the same error.
