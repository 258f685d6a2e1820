# A symbolic link bypasses the locks of `--records` and `--cursor`

**Kind:** broken guard. **Promise:** `follow` "prints each certified package once" (docs/cli.md). The lock of the records file enforces "Run one authority at a time" (docs/operator-guide.md).

**Trigger:** a second process names the same file through a symbolic link.

**Expected:** it fails because the file is locked.

**Got:** the second authority exits with 0, and both followers print the same package.

**Repeats:** 2 of 2. The control, with one name, passes.

**Cause:** the lock file is beside the unresolved path (crates/client/src/authority/mod.rs:116, crates/cli/src/cursor_file.rs:31), while writes follow the link (crates/client/src/files.rs:38).
