# `network authority --once` refuses a desired state from a pipe

**Kind:** regression of 3f5d9ad, minor. **Promise:** none in the documents. 5c6e8ca accepts it.

**Trigger:** `--once --desired-state <(cat desired-state.toml)`.

**Got:** exit status 1, and "/dev/fd/63 is invalid: TOML parse error at line 1, column 1". Nothing is signed.

**Cause:** `load_settled` (crates/client/src/authority/loader.rs) reads the file again to see whether it has changed, and the second read of a pipe is empty. A pipe's end of file already shows that it is complete.
