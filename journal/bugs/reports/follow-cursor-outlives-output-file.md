# `follow --cursor >> FILE` skips a package after a power loss

- **Kind:** a package is skipped silently.
- **Promise:** `follow` prints each certified package, and "the last lines may repeat after SIGKILL or a power loss" (docs/cli.md). No line may be missing.
- **Trigger:** the output and the cursor are files on one ext4 volume. It loses power 1 s after three lines were written. A shutdown of the file system without a flush stands in for that.

**Expected:** after the next run, the file has all three packages.

**Got:** it lacks one.

**Repeats:** 2 of 2 runs. The control, with SIGKILL alone, lacks none.

**Cause:** `Delivery::save_delivered` (crates/cli/src/delivery.rs) never syncs a regular file on standard output. `CursorFile::save` syncs the cursor at its first save of a run and at each compaction, so the cursor is durable before its lines are. By the code, the kernel may also write back a later cursor first, so a sync at those two points alone would not suffice.
