# `follow --cursor` replaces a symbolic link whose target does not exist yet

**Kind:** wrong answer. **Promise:** `follow` "prints each certified package once", and with `--cursor` "saves its position after each line" (docs/cli.md).

**Trigger:** `--cursor` is a link into a persistent volume, and each deployment creates the link again. Before the first run its target does not exist.

**Expected:** the cursor is written to the target, or the path is refused.

**Got:** the link becomes a regular file, and the volume stays empty. After SIGTERM and a new deployment, the follower prints the earlier package again.

**Repeats:** 2 of 2. The control, with an empty target, passes.

**Cause:** `resolve_target` uses the link's own path if `canonicalize` fails (crates/client/src/files.rs:38).

**Elsewhere (read, not run):** every caller of `replace_file`: `--receipt`, `--output` and the authority's `--records`, whose loss is the trigger of `authority_signs_two_records`.
